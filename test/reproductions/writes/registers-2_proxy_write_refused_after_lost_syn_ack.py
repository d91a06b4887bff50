"""A lost SYN-ACK between a proxy and a node makes the node refuse a later write as delayed, although no other write of its key overlaps it.

--control: no packet is dropped.
"""

import subprocess
import time

from harness.isolated_cluster import BINARY, IS_CONTROL, Cluster, map_parallel, run_main, wait_until

PROXY_ENDPOINT, ROUND_COUNT, WRITER_COUNT = "http://127.0.0.1:8900", 3, 8


def run_nft(script):
    subprocess.run(["nft", "-f", "-"], input=script, text=True, check=True)


def run_round(cluster, key):
    """Return whether a lone PUT of key is refused 2 s after a burst of PUTs of other keys."""

    def put_object(name):
        return cluster.send_request(PROXY_ENDPOINT, "PUT", f"/data/{name}", body=b"new")

    assert put_object(f"{key}-first").status == 200
    # The proxy dials for the burst, and sends it through its pooled connection meanwhile. The new connections stay unused.
    run_nft("add table ip loss; add chain ip loss input { type filter hook input priority 0; }")
    if not IS_CONTROL:
        run_nft(f"add rule ip loss input tcp sport {cluster.endpoints[0].rpartition(':')[2]} tcp flags & (syn|ack) == syn|ack drop")
    statuses = map_parallel(lambda index: put_object(f"{key}-burst-{index}").status, range(WRITER_COUNT))
    run_nft("delete table ip loss")
    time.sleep(2)
    start = time.monotonic()
    response = put_object(key)
    print(
        f"burst {statuses}; lone PUT: {response.status} after {time.monotonic() - start:.3f} s {response.body.partition(b'<Message>')[2][:90]}"
    )
    is_refused = b"was delayed" in response.body
    assert is_refused or response.status == 200, response
    return is_refused


def main():
    with Cluster() as cluster:
        keys = [f"key{index}" for index in range(ROUND_COUNT)]
        cluster.put_objects("data", keys)
        time.sleep(10)
        outcomes = []
        for key in keys:
            proxy = cluster.start_process([BINARY, "proxy", "--endpoints", cluster.endpoints[0]], "proxy", env=cluster.get_environment())
            wait_until(lambda: cluster.send_request(PROXY_ENDPOINT, "GET", "/-/available").status == 200)
            outcomes.append(run_round(cluster, key))
            proxy.terminate()
            proxy.wait()
        for log_path in cluster.data_directory.rglob("*.log"):
            for line in log_path.read_bytes().splitlines():
                if b"clientWaitTime=" in line:
                    print(line[line.index(b"clientWaitTime=") :].decode())
        return any(outcomes)


run_main(main)
