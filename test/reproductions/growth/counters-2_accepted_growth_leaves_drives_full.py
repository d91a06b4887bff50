"""One machine with larger drives is added to four full ones. The plan must be refused, name the shortage, or make room.

--control adds it before the drives are full.
"""

import time

from harness.full_drives import put_objects, start_and_fill
from harness.mounted_cluster import Cluster, run_scenario


def check_growth(is_control):
    with Cluster(node_count=4, disk_count=2, set_size=4, parity=1, drive_size="100m") as cluster:
        start_and_fill(cluster, 100 if is_control else None)
        cluster.drive_size = "400m"
        cluster.append_nodes(1, 2)
        exit_status, output = cluster.run_command("cluster", "add")
        print(f"cluster add: {exit_status=}\n{output}")
        if exit_status != 0 or "has room for" in output:
            return False
        print(cluster.check_command("cluster", "wait"))
        time.sleep(10)
        print("cluster balance:", *cluster.run_command("cluster", "balance", "--dry-run"))
        statuses = put_objects(cluster, 20)
        print(statuses, *cluster.run_command("status"))
        return statuses[507] > 0


run_scenario(check_growth)
