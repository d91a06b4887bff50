"""A move is paused while it deletes foreign keys, and the added nodes stop. A plan must show the stored bytes,
or more and say that they are an upper bound.

--control leaves the added nodes running.
"""

import json
import os
import re

from harness.full_drives import start_and_fill
from harness.mounted_cluster import Cluster, map_parallel, run_scenario, wait_until


def measure_planned_bytes(cluster):
    plan = json.loads(cluster.check_command("cluster", "balance", "--dry-run", "--json"))
    planned_bytes = sum(drive["bytes_before"] for drive in plan["drives"])
    return planned_bytes, plan["sizes_are_upper_bounds"]


def count_deleted_keys(cluster):
    match = re.search(r"deleted ([\d,]+) keys", cluster.run_command("status")[1])
    return int(match[1].replace(",", "")) if match else 0


def check_plan(is_control):
    flags = ["--maintenance-move-bytes-per-second=24MiB"]
    with Cluster(
        node_count=4,
        disk_count=1,
        set_size=4,
        parity=1,
        drive_size="200m",
        server_flags=flags,
    ) as cluster:
        start_and_fill(cluster, 0)
        body = os.urandom(12_000)
        statuses = map_parallel(
            lambda number: cluster.send_request(0, "PUT", f"/data/{number}", body=body).status,
            range(12_000),
            4,
        )
        assert set(statuses) == {200}
        expected_bytes, _ = measure_planned_bytes(cluster)
        added_nodes = cluster.append_nodes(4, 1)
        cluster.check_command("cluster", "add")
        assert wait_until(lambda: count_deleted_keys(cluster) > 5000, 90)
        cluster.check_command("cluster", "pause")
        if not is_control:
            cluster.stop_nodes(*added_nodes)
        planned_bytes, is_upper_bound = measure_planned_bytes(cluster)
        print(f"{expected_bytes=} {planned_bytes=} {is_upper_bound=}")
        if is_upper_bound:
            return is_control or planned_bytes < expected_bytes
        return not 0.7 * expected_bytes < planned_bytes < 1.3 * expected_bytes


run_scenario(check_plan)
