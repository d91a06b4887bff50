"""A cluster grows from 8 to 12 nodes. Buckets are created, the 4 added machines are destroyed, and their sets are recovered.

--control creates the cluster with 12 nodes, and destroys the same 4 machines.
"""

import collections
import json
import signal
import time

from harness.mounted_cluster import Cluster, run_scenario

DESTROYED_NODES = range(8, 12)


def run_recovery(is_control):
    with Cluster(node_count=12 if is_control else 8, disk_count=3, set_size=4, parity=1) as cluster:
        cluster.start_nodes(*cluster.nodes)
        cluster.wait_until_ready()
        if not is_control:
            cluster.append_nodes(node_count=4, disk_count=3)
            cluster.check_command("cluster", "add")
            cluster.check_command("cluster", "wait")
        sets = {item["id"]: [disk["node"] for disk in item["disks"]] for item in cluster.get_table(0)["sets"]}
        print("nodes of each set, in hash order:", sets)
        buckets = [f"bucket{number}" for number in range(24)]
        keys = [f"key{number}" for number in range(60)]
        for bucket in buckets:
            cluster.create_bucket(bucket)
            cluster.put_objects(0, bucket, keys)
        time.sleep(35)  # RepairCopies first runs 30 s after a node's start.
        cluster.stop_nodes(*DESTROYED_NODES, signal_number=signal.SIGKILL)
        for index in DESTROYED_NODES:
            for path in cluster.get_disks(index):
                cluster.replace_drive(path)
        cluster.start_nodes(*DESTROYED_NODES)
        time.sleep(5)
        intact_count = 0
        for set_id, nodes in sets.items():
            if nodes[0] in DESTROYED_NODES:
                cluster.check_command("recover", "--set", set_id, "--confirm")
            else:
                intact_count += json.loads(cluster.check_command("recover", "--set", set_id, "--json"))["intact_count"]
        cluster.wait_until_ready()
        lost_buckets = [bucket for bucket in buckets if cluster.send_request(0, "HEAD", f"/{bucket}").status == 404]
        for bucket in lost_buckets:
            cluster.create_bucket(bucket)
        statuses = collections.Counter(cluster.send_request(0, "GET", f"/{bucket}/{key}").status for bucket in buckets for key in keys)
        print(f"{len(lost_buckets)} of {len(buckets)} buckets are lost")
        print(f"the undamaged sets hold {intact_count} objects, of which {statuses[200]} are readable")
        return statuses[200] < intact_count


run_scenario(run_recovery)
