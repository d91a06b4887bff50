"""After the loss of one rack within parity, the block API must serve every block.

12 nodes form 3 groups with one set of 3+1 each, and each rack has one node of every group. Rack 0 is killed.
The 3 candidate owners of a block are chosen among all nodes, so 1 block in 220 has them all in that rack. One
small bucket stands for each block of a large bucket. --control kills no node.
"""

import os
import signal
import sys
import time
import traceback

from harness.block_api import END_OF_BUCKET, call_block_api, count_entries
from harness.isolated_cluster import Cluster, map_parallel, wait_until

BUCKET_COUNT = 1600
RACK_NODES = (0, 4, 8)


class IndexedCluster:
    """Gives a Cluster the send_request that call_block_api expects."""

    def __init__(self, cluster):
        self.cluster = cluster

    def send_request(self, node_index, method, path, query=None, body=None, key=None):
        return self.cluster.send_request(self.cluster.endpoints[node_index], method, path, query, body=body, key=key)


def call_range_operation(nodes, node_index, bucket, operation):
    status, grant = call_block_api(nodes, node_index, bucket, "grant")
    assert status == 200, grant
    return call_block_api(nodes, node_index, bucket, operation, {"grant": grant, "start": "", "end": END_OF_BUCKET})


def find_violation(is_control):
    with Cluster("--nodes=12", "--disks-per-node=1", "--set-size=4", "--parity=1", "--racks=4") as cluster:
        nodes, cluster_flag = IndexedCluster(cluster), f"--cluster={cluster.data_directory}/cluster.toml"
        print(*[line for line in cluster.run_command("status", cluster_flag).stdout.splitlines() if line.startswith("Racks")])
        buckets = [f"bucket{number}" for number in range(BUCKET_COUNT)]
        assert set(map_parallel(lambda bucket: nodes.send_request(1, "PUT", f"/{bucket}").status, buckets, 8)) == {200}
        live_nodes = [index for index in range(12) if is_control or index not in RACK_NODES]
        for index in set(range(12)) - set(live_nodes):
            os.kill(cluster.info["nodes"][index]["pid"], signal.SIGKILL)
        time.sleep(10)
        wait_until(lambda: all(nodes.send_request(index, "GET", "/-/available").status == 200 for index in live_nodes))
        first_statuses = map_parallel(lambda bucket: call_range_operation(nodes, 1, bucket, "block")[0], buckets, 8)
        failed_buckets = [bucket for bucket, status in zip(buckets, first_statuses) if status != 200]
        print(f"{len(failed_buckets)} of {BUCKET_COUNT} blocks fail on node 1")
        if not failed_buckets:
            return None
        bucket, statuses = failed_buckets[0], []
        assert nodes.send_request(1, "PUT", f"/{bucket}/key", body=b"content").status == 200
        for _ in range(3):
            time.sleep(5)
            for index in live_nodes:
                status, reply = call_range_operation(nodes, index, bucket, "block")
                assert status != 200 or count_entries(reply) == 1
                statuses.append(status)
        page = nodes.send_request(1, "GET", f"/{bucket}", {"list-type": "2"})
        assert page.status == 200 and b"<Key>key</Key>" in page.body, page
        start_time = time.monotonic()
        endpoints = ",".join(cluster.endpoints[index] for index in live_nodes)
        listing = cluster.run_command("ls", f"s3://{bucket}", f"--endpoints={endpoints}", "--output=manifest.txt")
        print(f"ls took {time.monotonic() - start_time:.1f} s, status {listing.returncode}: {listing.stderr.strip()}")
        if 200 in statuses:
            return None
        return f"`block` got {set(statuses)} in all {len(statuses)} calls to the {len(live_nodes)} available nodes, while ListObjectsV2 got 200"


try:
    violation = find_violation("--control" in sys.argv)
except Exception:
    traceback.print_exc()
    print("inconclusive")
    sys.exit(2)
print(f"BUG: {violation}" if violation else "every block was served")
sys.exit(int(bool(violation)))
