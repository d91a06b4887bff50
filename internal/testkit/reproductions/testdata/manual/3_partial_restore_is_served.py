"""A restore misses some machines. Each object must have the backup's content, or get 503.

By default it misses one of two groups. --two-nodes misses P + 1 nodes of one set. --control restores all nodes.
"""

import collections
import shutil
import sys

from harness import Cluster, run_scenario

KEYS = [f"key{index}" for index in range(100)]


def check_restore(is_control):
    with Cluster(node_count=8, disk_count=1, set_size=4, parity=1) as cluster:
        cluster.start_nodes(*cluster.nodes)
        cluster.wait_until_ready()
        cluster.create_bucket("data")
        cluster.put_objects(0, "data", KEYS)
        cluster.stop_nodes(*cluster.nodes)
        for index in cluster.nodes:
            shutil.copytree(cluster.get_disks(index)[0], cluster.directory / f"backup{index}")
        cluster.start_nodes(*cluster.nodes)
        cluster.wait_until_ready()
        for key in KEYS:
            assert cluster.send_request(0, "DELETE", f"/data/{key}").status == 204

        cluster.stop_nodes(*cluster.nodes)
        restored_count = 8 if is_control else 6 if "--two-nodes" in sys.argv else 4
        for index in range(restored_count):
            cluster.replace_drive(cluster.get_disks(index)[0])
            cluster.empty_directory(cluster.get_path(index, "cache"))
            shutil.copytree(cluster.directory / f"backup{index}", cluster.get_disks(index)[0], dirs_exist_ok=True)
        cluster.start_nodes(*cluster.nodes)
        exit_status, _ = cluster.run_command("status", "--check", "--wait", "30s")
        statuses = collections.Counter(cluster.send_request(0, "GET", f"/data/{key}", timeout_seconds=2).status for key in KEYS)
        print(f"status --check: {exit_status}; GET of the backup's objects: {dict(statuses)}")
        return statuses[404] > 0


run_scenario(check_restore)
