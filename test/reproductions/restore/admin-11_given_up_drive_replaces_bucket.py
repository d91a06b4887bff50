"""A set is recovered without survivors, its bucket is created again and filled, and one of its old drives is put back.

--control puts an empty drive there instead. DELAY_SECONDS (5) is the time between the last PUT and that exchange.
"""

import collections
import os
import subprocess
import time

from harness.mounted_cluster import Cluster, run_scenario


def run_recovery(is_control):
    with Cluster(node_count=4, disk_count=1, set_size=4, parity=1) as cluster:
        cluster.start_nodes(*cluster.nodes)
        cluster.wait_until_ready()
        cluster.create_bucket("data")
        assert cluster.send_request(0, "DELETE", "/data").status == 204
        cluster.create_bucket("data")
        cluster.put_objects(0, "data", [f"old{number}" for number in range(100)])
        time.sleep(5)
        for index in cluster.nodes:
            cluster.mount_drive(cluster.get_disks(index)[0])  # The old drive stays mounted below the new one.
        time.sleep(4)
        cluster.check_command("recover", "--set", 0, "--confirm")
        cluster.wait_until_ready()
        cluster.create_bucket("data")
        keys = [f"new{number:03}" for number in range(100)]
        cluster.put_objects(0, "data", keys)
        time.sleep(float(os.environ.get("DELAY_SECONDS", "5")))
        path = cluster.get_disks(0)[0]
        cluster.stop_nodes(0)
        subprocess.run(["umount", path], check=True)
        if is_control:
            cluster.replace_drive(path)
        cluster.start_nodes(0)
        cluster.wait_until_ready()
        time.sleep(5)
        has_violation = False
        for index in cluster.nodes:
            statuses = collections.Counter(cluster.send_request(index, "GET", f"/data/{key}").status for key in keys)
            listed_counts = collections.Counter(key[:3] for key in cluster.list_keys(index, "data"))
            print(f"node {index}: GET statuses of the new keys {dict(statuses)}; listed keys {dict(listed_counts)}")
            has_violation |= 404 in statuses or "old" in listed_counts
        return has_violation


run_scenario(run_recovery)
