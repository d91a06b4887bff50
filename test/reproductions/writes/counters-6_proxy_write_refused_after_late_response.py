"""A node's response to a proxy is lost for 1 s. The next write on that connection must not be refused because of a write that had ended before it.

--control drops no packet.
"""

import subprocess
import threading
import time

from harness.mounted_cluster import Cluster, run_scenario, wait_until

ROUND_COUNT = 4


def run_nft(script):
    subprocess.run(["nft", "-f", "-"], input=script, text=True, check=True)


def run_round(cluster, key, is_control):
    """Return whether a PUT of key is refused on a healthy network."""
    environment = {"AWS_ACCESS_KEY_ID": cluster.root_key[0], "AWS_SECRET_ACCESS_KEY": cluster.root_key[1], "HOME": str(cluster.directory)}
    endpoint, listen_address = f"http://{cluster.get_name(0)}:{cluster.port}", f"{cluster.get_name('proxy')}:{cluster.port}"
    cluster.start_process("proxy", ["proxy", "--endpoints", endpoint, "--listen", listen_address], environment)
    assert wait_until(lambda: cluster.send_request("proxy", "PUT", f"/data/{key}-first", body=b"first").status == 200, 20)
    run_nft("add table ip loss; add chain ip loss input { type filter hook input priority 0; }")
    if not is_control:
        run_nft(f"add rule ip loss input ip saddr {cluster.get_name(0)} tcp sport {cluster.port} tcp flags & psh == psh drop")
    timer = threading.Timer(1, run_nft, ["delete table ip loss"])
    timer.start()
    assert cluster.send_request("proxy", "PUT", f"/data/{key}-other", body=b"other").status == 200
    timer.join()
    time.sleep(1)
    assert cluster.send_request(1, "PUT", f"/data/{key}", body=b"old").status == 200
    time.sleep(0.2)
    start_time = time.monotonic()
    response = cluster.send_request("proxy", "PUT", f"/data/{key}", body=b"new")
    print(f"{response.status} after {time.monotonic() - start_time:.3f} s", response.body.partition(b"<Message>")[2][:90])
    cluster.stop_nodes("proxy")
    is_refused = b"was delayed" in response.body
    assert is_refused or response.status == 200, response
    return is_refused


def check_overwrites(is_control):
    with Cluster(node_count=4, disk_count=1, set_size=4, parity=1) as cluster:
        cluster.start_nodes(*cluster.nodes)
        cluster.wait_until_ready()
        cluster.create_bucket("data")
        outcomes = [run_round(cluster, f"key{index}", is_control) for index in range(ROUND_COUNT)]
        print(
            *[
                line[line.index("clientWaitTime=") :]
                for line in (cluster.directory / "0.log").read_text().splitlines()
                if "clientWaitTime=" in line
            ],
            sep="\n",
        )
        return any(outcomes)


run_scenario(check_overwrites)
