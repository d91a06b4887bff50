"""A node that was down during a restore returns, and the repeated command advises a restore of every node. --control empties that node first."""

import subprocess
import time

from harness.operated_cluster import IS_CONTROL, OperatedCluster, run_reproduction

ABSENT_NODE = 3


def restore_files(cluster, indexes):
    for index in indexes:
        disk = cluster.get_disks(index)[0]
        cluster.empty_directory(disk)
        subprocess.run(["rsync", "-aH", f"{disk}.backup/", f"{disk}/"], check=True)
    cluster.start_nodes(*indexes)
    time.sleep(2)


def run_scenario():
    with OperatedCluster(4, 1, 4, 1) as cluster:
        cluster.start_service()
        cluster.put_objects(0, "data", ["old"])
        cluster.stop_nodes(*cluster.nodes)
        for index in cluster.nodes:
            disk = cluster.get_disks(index)[0]
            subprocess.run(["rsync", "-aH", f"{disk}/", f"{disk}.backup/"], check=True)
        cluster.start_nodes(*cluster.nodes)
        cluster.wait_until_healthy()

        # One machine is down throughout the restore, so it is neither emptied nor restored.
        cluster.stop_nodes(*cluster.nodes)
        restore_files(cluster, cluster.nodes[:ABSENT_NODE])
        print(cluster.run_checked("restore", "--confirm"))
        new_keys = [f"new{number}" for number in range(20)]
        cluster.put_objects(0, "data", new_keys)

        if IS_CONTROL:
            cluster.empty_directory(cluster.get_disks(ABSENT_NODE)[0])
        cluster.start_nodes(ABSENT_NODE)
        time.sleep(3)
        exit_status, output = cluster.run_command("restore", "--confirm")
        print(output)
        if exit_status == 0 or "emptied disk directories of every node" not in output:
            return False, "the repeated command does not advise a second restore"
        cluster.stop_nodes(*cluster.nodes)
        restore_files(cluster, cluster.nodes)
        cluster.run_checked("restore", "--confirm")
        lost_count = len(set(new_keys) - set(cluster.list_keys(0, "data")))
        return lost_count > 0, f"the command's advice destroyed {lost_count} of {len(new_keys)} objects that the restored cluster had acknowledged"


run_reproduction(run_scenario)
