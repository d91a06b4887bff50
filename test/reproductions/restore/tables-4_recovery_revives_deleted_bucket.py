"""Buckets are created again during the handoff of a split, and then the new set loses all its drives.

`recover` must keep the current buckets, and so their objects in the undamaged set. --control leaves one of the four drives.
"""

import os
import time

from harness.mounted_cluster import Cluster, run_scenario, wait_until

BUCKETS = [f"bucket{number}" for number in range(12)]
LATER_KEYS = [f"later{number}" for number in range(30)]


def check_recovery(is_control):
    flags = ["--maintenance-scrub-bytes-per-second=100KiB"]  # The rate makes the handoff last for a minute.
    with Cluster(node_count=4, disk_count=1, set_size=4, parity=1, server_flags=flags) as cluster:
        cluster.start_nodes(*cluster.nodes)
        cluster.wait_until_ready()
        for bucket in ["data", *BUCKETS]:
            cluster.create_bucket(bucket)
        for number in range(120):
            assert cluster.send_request(0, "PUT", f"/data/{number}", body=os.urandom(600_000)).status == 200
        new_nodes = cluster.append_nodes(4, 1)
        cluster.check_command("cluster", "add")
        assert wait_until(lambda: cluster.get_table(0).get("handoffs"), 60)
        time.sleep(3)
        for bucket in BUCKETS:
            assert cluster.send_request(0, "DELETE", f"/{bucket}").status == 204
            cluster.create_bucket(bucket)
            cluster.put_objects(0, bucket, LATER_KEYS)

        for index in new_nodes[int(is_control) :]:
            cluster.replace_drive(cluster.get_disks(index)[0])
        time.sleep(10)
        table = cluster.get_table(0)
        assert table.get("handoffs")
        print(cluster.check_command("recover", "--set", table["sets"][-1]["id"], "--confirm")[-900:])
        cluster.wait_until_ready()
        time.sleep(3)
        key_counts = [len(cluster.list_keys(0, bucket)) for bucket in BUCKETS]
        print(f"objects in each bucket, of which about {len(LATER_KEYS) // 2} are in the undamaged set: {key_counts}")
        return 0 in key_counts


run_scenario(check_recovery)
