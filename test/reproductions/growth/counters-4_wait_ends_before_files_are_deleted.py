"""A full cluster grows. The plan that directly follows `cluster wait` must not count the moved shard files twice.

--control sleeps for 10 s before that plan.
"""

import json
import time

from harness.full_drives import put_objects, start_and_fill
from harness.mounted_cluster import Cluster, run_scenario


def measure_planned_bytes(cluster):
    plan = json.loads(cluster.check_command("cluster", "balance", "--dry-run", "--json"))
    return sum(drive["bytes_before"] for drive in plan["drives"])


def check_wait(is_control):
    with Cluster(node_count=4, disk_count=1, set_size=4, parity=1, drive_size="200m") as cluster:
        start_and_fill(cluster)
        expected_bytes = measure_planned_bytes(cluster)
        cluster.append_nodes(4, 1)
        cluster.check_command("cluster", "add")
        print(cluster.check_command("cluster", "wait"))
        time.sleep(10 * is_control)
        planned_bytes = measure_planned_bytes(cluster)
        print(f"{expected_bytes=} {planned_bytes=}", put_objects(cluster, 10))
        return planned_bytes > 1.2 * expected_bytes


run_scenario(check_wait)
