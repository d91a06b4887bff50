"""In a bucket that was empty at the enabling, one failed PUT becomes the version "null", and another replaces it without a history.

The set has 6+2 disks. Two gateways die when their PUTs of a key have reached only nodes 6 and 7, which are then partitioned.
Versioning is enabled, and the two nodes return in turn. --control omits the second PUT.
"""

import time

from harness.growth_cluster import Cluster, wait_until
from harness.interrupted_requests import interrupt_requests, set_links
from harness.versioned_buckets import IS_CONTROL, enable_versioning, exit_with_result, list_versions

DISK_NODES, NODE_COUNT = tuple(range(8)), 10
# Each bucket has a PUT that is interrupted after another number of rounds.
BUCKETS = {count: f"rounds-{count}" for count in range(1, 4)}


def run_test() -> tuple[int, str]:
    with Cluster(8, 1, 8, 2, gateway_count=2, server_flags=["--storage-direct-writes"]) as cluster:
        cluster.start_service()
        for bucket in BUCKETS.values():
            assert cluster.send_request(0, "PUT", f"/{bucket}").status == 200
            assert all(cluster.send_request(gateway, "GET", f"/{bucket}/key").status == 404 for gateway in (8, 9))
        time.sleep(2)
        requests = [(count, "PUT", f"/{bucket}/key", None) for count, bucket in BUCKETS.items()]
        interrupt_requests(cluster, 8, requests, 6, DISK_NODES)
        set_links(cluster, (*range(6), 7, 9), node_count=NODE_COUNT)
        assert wait_until(lambda: cluster.send_request(9, "GET", "/data").status == 200, 30)
        time.sleep(2)
        if not IS_CONTROL:
            interrupt_requests(cluster, 9, requests, 7, DISK_NODES)
        set_links(cluster, range(6), node_count=NODE_COUNT)
        assert wait_until(lambda: cluster.send_request(0, "GET", "/data").status == 200, 30)
        # The enabling of another bucket would retire the two disks.
        empty_buckets = [bucket for bucket in BUCKETS.values() if not list_versions(cluster, bucket=bucket)]
        assert empty_buckets
        for bucket in empty_buckets:
            enable_versioning(cluster, bucket)

        def list_after_return(node_count: int) -> set[tuple[str, str]]:
            set_links(cluster, range(node_count), node_count=NODE_COUNT)
            time.sleep(12)
            return {(bucket, version.modified) for bucket in empty_buckets for version in list_versions(cluster, bucket=bucket)}

        earlier_versions = list_after_return(7)
        lost_versions = sorted(earlier_versions - list_after_return(8))
        return int(bool(lost_versions)), f"{len(lost_versions)} of {len(earlier_versions)} versions that were listed after the enabling are gone: {lost_versions}"


exit_with_result(run_test)
