"""A client overwrites 600 objects of 250 kB while a throttled move runs. No fault is injected.

--control sends the same overwrites after the move has ended.
"""

import collections
import os
import shutil
import time

from harness.mounted_cluster import Cluster, map_parallel, run_scenario

OVERWRITE_ROUND_COUNT = 20


def get_used_mebibytes(cluster):
    return [shutil.disk_usage(cluster.get_disks(index)[0]).used >> 20 for index in cluster.nodes]


def run_move(is_control):
    flags = ["--maintenance-move-bytes-per-second=8MiB"]
    with Cluster(node_count=4, disk_count=1, set_size=4, parity=1, server_flags=flags, drive_size="400m") as cluster:
        cluster.start_nodes(*cluster.nodes)
        cluster.wait_until_ready()
        cluster.create_bucket("data")
        # These keys make the copy last for about a minute.
        cluster.put_objects(0, "data", [f"static{number}" for number in range(30_000)])
        cluster.append_nodes(node_count=1, disk_count=1)
        cluster.check_command("cluster", "add")
        if is_control:
            cluster.check_command("cluster", "wait", timeout_seconds=300)
        else:
            time.sleep(12)  # The copies pass the prefix "active".
        body = os.urandom(250_000)

        def overwrite_objects():
            return collections.Counter(
                map_parallel(lambda number: cluster.send_request(0, "PUT", f"/data/active{number}", body=body).status, range(600), 2)
            )

        statuses = collections.Counter()
        for _ in range(OVERWRITE_ROUND_COUNT):
            statuses += overwrite_objects()
            if statuses[507]:
                break
            time.sleep(2)
        print(f"PUT statuses: {dict(statuses)}; used MiB of each drive: {get_used_mebibytes(cluster)}")
        status, output = cluster.run_command("cluster", "wait", timeout_seconds=100)
        print("cluster wait:", status, output.splitlines()[-1])
        print(f"used MiB of each drive without load: {get_used_mebibytes(cluster)}; the live shards need 50")
        statuses += (later_statuses := overwrite_objects())
        print(f"later PUT statuses: {dict(later_statuses)}")
        if statuses[507] or (status is None and "disk is full" in output):
            return True
        assert status == 0, output
        return False


run_scenario(run_move)
