"""The rebuild of large objects fills the links of its decoders, so that client requests wait.

Each direction of a node's link is limited to LINK_MBIT (default 200). --control restarts the node without replacing its drives.
"""

import os
import statistics
import subprocess
import threading
import time

from harness.mounted_cluster import Cluster, map_parallel, run_scenario

LINK_MBIT, OBJECT_COUNT = int(os.environ.get("LINK_MBIT", 200)), int(os.environ.get("OBJECT_COUNT", 30))
MAX_SLOWDOWN = 4


def limit_links(cluster: Cluster) -> None:
    """A caller has the address 127.0.0.1, so this limits the requests to a node and the replies from it."""
    commands = ["qdisc add dev lo root handle 1: htb"]
    for index in cluster.nodes:
        for class_id, field in [(index + 1, "dst"), (index + 101, "src")]:
            commands.append(f"class add dev lo parent 1: classid 1:{class_id} htb rate {LINK_MBIT}mbit burst 128k quantum 65536")
            commands.append(f"filter add dev lo parent 1: protocol ip u32 match ip {field} {cluster.get_name(index)}/32 flowid 1:{class_id}")
    subprocess.run(["tc", "-batch", "-"], input="\n".join(commands) + "\n", text=True, check=True)


def measure_gets(cluster: Cluster, action) -> float:
    """Return the median latency of the GETs that run during action."""
    latencies, is_done = [], threading.Event()

    def send_gets() -> None:
        while not is_done.wait(0.1):
            start_time = time.monotonic()
            cluster.send_request(1 + len(latencies) % 3, "GET", "/data/probe")
            latencies.append(time.monotonic() - start_time)

    def send_heads(index: int) -> None:
        """These keep the request rate above the 8 a second at which background work yields."""
        while not is_done.wait(0.03):
            cluster.send_request(index, "HEAD", "/data/probe")
            head_times.append(time.monotonic())

    head_times = []
    for index in [1, 2, 3] * 3:
        threading.Thread(target=send_heads, args=(index,), daemon=True).start()
    thread, start_time = threading.Thread(target=send_gets, daemon=True), time.monotonic()
    thread.start()
    action()
    is_done.set()
    thread.join()
    print(f"{time.monotonic() - start_time:.0f} s: {len(latencies)} GETs, median {statistics.median(latencies):.3f} s, maximum {max(latencies):.2f} s")
    print(f"HEADs a second: {len(head_times) / (time.monotonic() - start_time):.0f}")
    return statistics.median(latencies)


def check_rebuild(is_control: bool) -> bool:
    with Cluster(4, 4, 16, 4, drive_size="1g") as cluster:
        cluster.start_nodes(*cluster.nodes)
        cluster.wait_until_ready()
        cluster.create_bucket("data")
        body = os.urandom(24 << 20)
        assert set(map_parallel(lambda key: cluster.send_request(1, "PUT", f"/data/{key}", body=body).status, range(OBJECT_COUNT), 2)) == {200}
        assert cluster.send_request(1, "PUT", "/data/probe", body=body[: 2 << 20]).status == 200
        cluster.check_command("status", "--check", "--wait", "90s")
        limit_links(cluster)
        idle_latency = measure_gets(cluster, lambda: time.sleep(5))
        cluster.stop_nodes(0)
        for path in [] if is_control else cluster.get_disks(0):
            cluster.replace_drive(path)
        cluster.start_nodes(0)
        time.sleep(2)
        return measure_gets(cluster, lambda: cluster.check_command("status", "--check", "--wait", "110s")) > MAX_SLOWDOWN * idle_latency


run_scenario(check_rebuild)
