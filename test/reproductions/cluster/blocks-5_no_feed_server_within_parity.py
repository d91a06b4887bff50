"""While every set has a quorum, a watch must open.

Adding one node to 3 groups of 4 nodes (3+1) merges them into one group of 13. Its feed server and its standby, which
share no set, are killed. --control kills the feed server and another node that shares no set with it.
"""

import json
import os
import signal
import sys
import time
import traceback

from harness.block_api import call_block_api, decode_value
from harness.isolated_cluster import Cluster, wait_until

NODE_COUNT, MAC_SIZE = 12, 16


class IndexedCluster:
    """Gives a Cluster the send_request that call_block_api expects."""

    def __init__(self, cluster):
        self.cluster = cluster

    def send_request(self, node_index, method, path, query=None, body=None, key=None):
        return self.cluster.send_request(self.cluster.endpoints[node_index], method, path, query, body=body, key=key)


def open_watch(nodes, node_index, bucket_id):
    """Return the status, and the proof of the cursor or None."""
    status, reply = call_block_api(nodes, node_index, "data", "watch", {"bucket": bucket_id})
    return status, reply["cursor"]["proof"] if status == 200 else None


def find_violation(is_control):
    with Cluster(f"--nodes={NODE_COUNT}", "--disks-per-node=2", "--set-size=4", "--parity=1") as cluster:
        nodes, cluster_flag = IndexedCluster(cluster), f"--cluster={cluster.data_directory}/cluster.toml"
        cluster.put_objects("data", [f"k{number}" for number in range(300)])
        for arguments in (("dev", "add", f"--data-dir={cluster.data_directory}", "--nodes=1"), ("cluster", "wait", cluster_flag)):
            assert (result := cluster.run_command(*arguments)).returncode == 0, result
        sets = json.loads(cluster.run_command("status", "--json", cluster_flag).stdout)["sets"]
        set_nodes = [{int(disk["node"].removeprefix("node")) for disk in erasure_set["disks"]} for erasure_set in sets]
        bucket_id = call_block_api(nodes, 0, "data", "grant")[1][0]
        wait_until(lambda: open_watch(nodes, 0, bucket_id)[1])
        time.sleep(1)
        position, _ = decode_value(open_watch(nodes, 0, bucket_id)[1][:-MAC_SIZE], 0)
        feed_server, standby = position[0], position[4]
        unrelated_nodes = [index for index in range(NODE_COUNT) if not any({feed_server, index} <= members for members in set_nodes)]
        other_nodes = [index for index in unrelated_nodes if index != standby]
        killed_nodes = [feed_server, standby if standby in unrelated_nodes and not is_control else other_nodes[0]]
        print(f"feed_server={feed_server}, standby={standby}, killed_nodes={killed_nodes}")
        for index in killed_nodes:
            os.kill(cluster.info["nodes"][index]["pid"], signal.SIGKILL)
        time.sleep(10)
        live_nodes = [index for index in range(NODE_COUNT) if index not in killed_nodes]
        wait_until(lambda: all(nodes.send_request(index, "GET", "/-/available").status == 200 for index in live_nodes))
        start_time = time.monotonic()
        endpoints = ",".join(cluster.endpoints[index] for index in live_nodes)
        listing = cluster.run_command("ls", "s3://data", f"--endpoints={endpoints}", "--output=manifest.txt")
        print(f"ls took {time.monotonic() - start_time:.1f} s, status {listing.returncode}: {listing.stderr.strip()}")
        statuses = [open_watch(nodes, index, bucket_id)[0] for index in live_nodes]
        return None if 200 in statuses else f"`watch` got {set(statuses)} on all {len(live_nodes)} available nodes that were asked"


try:
    violation = find_violation("--control" in sys.argv)
except Exception:
    traceback.print_exc()
    print("inconclusive")
    sys.exit(2)
print(f"BUG: {violation}" if violation else "a watch opened")
sys.exit(int(bool(violation)))
