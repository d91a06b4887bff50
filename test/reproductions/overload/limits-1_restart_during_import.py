"""A power loss of all nodes during an import leaves the set without a quorum. --control ends the import and idles first."""

import os
import re
import signal
import time

from harness.loaded_cluster import IS_CONTROL, Cluster, exit_with, run_main, wait_until

IMPORT_SECONDS, MAX_OUTAGE_SECONDS, MIN_ACKNOWLEDGED_COUNT = 100, 10, 300_000


def is_listing_served(cluster):
    return cluster.send_request("GET", "/bench-import", [("list-type", "2"), ("max-keys", "1")], node_index=3, timeout_seconds=5).status == 200


def count_processed_changes(cluster):
    return sum(cluster.sum_metrics("^disk_batched_writes_total").values())


def wait_until_idle(cluster):
    """Return once all nodes are ready and no disk has written for 5 s."""
    for _ in range(20):
        previous_count = count_processed_changes(cluster)
        time.sleep(5)
        if count_processed_changes(cluster) == previous_count and cluster.count_ready_nodes() == len(cluster.nodes):
            return
    exit_with(2, "INCONCLUSIVE: the cluster did not become idle within 100 s")


def main():
    cores = sorted(os.sched_getaffinity(0))[:10]
    with Cluster("--nodes=16 --disks-per-node=1", node_cores=cores[:-2], client_cores=cores[-2:]) as cluster:
        cluster.start_service()
        writer = cluster.start_command(f"bench import --tiny --json --duration {IMPORT_SECONDS}s")
        if IS_CONTROL:
            output = writer.communicate()[0]
            time.sleep(15)
            wait_until_idle(cluster)
            cluster.stop_nodes(signal_number=signal.SIGKILL)
        else:
            time.sleep(IMPORT_SECONDS - 2)
            cluster.stop_nodes(signal_number=signal.SIGKILL)
            output = writer.communicate()[0]
        acknowledged_count, offered_count = (int(re.search(rf'"{name}_puts": *(\d+)', output)[1]) for name in ("acknowledged", "offered"))
        start_time = time.monotonic()
        cluster.start_nodes()
        if not wait_until(lambda: is_listing_served(cluster), 150, 0.1):
            exit_with(1, f"FAIL: no listing within 150 s of the restart, after {acknowledged_count} PUTs")
        outage_seconds = time.monotonic() - start_time
        listed_count = int(cluster.start_command("du s3://bench-import").communicate()[0].splitlines()[-1].split()[0])
        summary = f"first listing {outage_seconds:.1f} s after the restart; {listed_count} keys listed, {acknowledged_count} acknowledged"
        if outage_seconds > MAX_OUTAGE_SECONDS or not acknowledged_count <= listed_count <= offered_count:
            exit_with(1, f"FAIL: {summary}")
        exit_with(*((2, f"INCONCLUSIVE: too few PUTs; {summary}") if acknowledged_count < MIN_ACKNOWLEDGED_COUNT else (0, f"OK: {summary}")))


run_main(main)
