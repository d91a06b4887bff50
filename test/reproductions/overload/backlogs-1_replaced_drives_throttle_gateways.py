"""After more than parity drives of a set were replaced, one at a time, its nodes report "healing is behind" until they restart.

Saturated gateways then admit fewer than 24 requests in a burst that is too short for a real lag, although the set is healthy.
--control replaces only one drive.
"""

import os
import pathlib
import random
import re
import shutil
import time

from harness.loaded_cluster import IS_CONTROL, Cluster, exit_with, map_parallel, run_main, wait_until

LOWEST_NORMAL_LIMIT, LOAD_SECONDS = 24, 5


def wait_until_ready(cluster: Cluster) -> None:
    if not wait_until(lambda: cluster.count_ready_nodes() == len(cluster.nodes), 90):
        exit_with(2, "INCONCLUSIVE: the nodes were not ready within 90 s")


def overwrite_keys(cluster: Cluster, duration_seconds: float) -> None:
    """Lengthen the change logs without adding objects."""
    deadline = time.monotonic() + duration_seconds

    def overwrite_key(index: int) -> None:
        while time.monotonic() < deadline:
            cluster.send_request("PUT", f"/data/key{index}", node_index=index % 4, body=b"value")

    map_parallel(overwrite_key, range(8))


def replace_drive(cluster: Cluster, node_index: int) -> None:
    path = pathlib.Path(cluster.nodes[node_index]["disks"][0]["path"])
    cluster.stop_nodes(node_index)
    shutil.rmtree(path)
    path.mkdir()
    cluster.start_nodes(node_index)
    wait_until_ready(cluster)
    time.sleep(5)


def read_write_limit(cluster: Cluster, node_index: int) -> float:
    metrics = cluster.read_metrics(node_index)
    return next((value for name, value in metrics.items() if re.match("s3_admission_limit.*small_writes", name)), float("inf"))


def measure_burst(cluster: Cluster) -> tuple[float, int]:
    """Return the lowest admission limit within LOAD_SECONDS, and the acknowledged PUTs. A real lag is reported only after 6 s."""
    deadline, limits = time.monotonic() + LOAD_SECONDS, []
    writer = cluster.start_command(f"bench import --tiny --json --puts-per-node 100 --duration {LOAD_SECONDS}s")
    while True:
        limit = read_write_limit(cluster, len(limits) % len(cluster.nodes))
        if time.monotonic() > deadline:
            return min(limits), int(re.findall(r'"acknowledged_puts": *(\d+)', writer.communicate()[0])[0])
        limits.append(limit)
        time.sleep(0.1)


def main() -> None:
    node_cores = [random.choice(sorted(os.sched_getaffinity(0)))]
    with Cluster("--nodes=16 --disks-per-node=1 --set-size=16 --parity=1", "--runtime-max-procs=2", node_cores) as cluster:
        cluster.start_service()
        cluster.send_request("PUT", "/data")
        overwrite_keys(cluster, 30)
        time.sleep(5)
        for node_index in [2] if IS_CONTROL else [2, 3]:
            replace_drive(cluster, node_index)
        time.sleep(20)
        wait_until_ready(cluster)
        limit, put_count = measure_burst(cluster)
        summary = f"the lowest limit was {limit:.0f}, and {put_count} PUTs were acknowledged, in a burst on a cluster that was idle and ready"
        exit_with(*((1, f"BUG: {summary}") if limit < LOWEST_NORMAL_LIMIT else (0, f"HELD: {summary}")))


run_main(main)
