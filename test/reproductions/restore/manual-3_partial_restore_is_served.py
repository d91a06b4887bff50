"""A restore misses some machines. Each object must have the backup's content, or get 503.

By default it misses one of two groups. --two-nodes misses P + 1 nodes of one set. --control restores all nodes.
--new-machines also deletes the state directories of the restored nodes. The command must refuse a partial restore, and accept it once it is completed.
"""

import collections
import shutil
import sys

from harness.mounted_cluster import Cluster, map_parallel, run_scenario

KEYS = [f"key{index}" for index in range(100)]


def restore_nodes(cluster, indexes):
    """Return the exit status of the command, and the statuses of GETs of the backup's objects afterwards."""
    cluster.stop_nodes(*cluster.nodes)
    for index in indexes:
        cluster.replace_drive(cluster.get_disks(index)[0])
        if "--new-machines" in sys.argv:
            shutil.rmtree(cluster.get_path(index, "state"))
        shutil.copytree(cluster.directory / f"backup{index}", cluster.get_disks(index)[0], dirs_exist_ok=True)
    cluster.start_nodes(*cluster.nodes)
    exit_status, output = cluster.run_command("restore", "--confirm")
    statuses = collections.Counter(map_parallel(lambda key: cluster.send_request(0, "GET", f"/data/{key}").status, KEYS, len(KEYS)))
    print(f"restore: {exit_status} {output}\nGET of the backup's objects: {dict(statuses)}")
    return exit_status, statuses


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

        restored_count = 8 if is_control else 6 if "--two-nodes" in sys.argv else 4
        exit_status, statuses = restore_nodes(cluster, cluster.nodes[:restored_count])
        if not is_control:
            if exit_status == 0 or statuses[404] > 0:
                return True
            exit_status, statuses = restore_nodes(cluster, cluster.nodes[restored_count:])
        return exit_status != 0 or statuses != {200: len(KEYS)}


run_scenario(check_restore)
