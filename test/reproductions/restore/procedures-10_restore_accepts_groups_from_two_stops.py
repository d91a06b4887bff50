""""restore" accepts a backup whose two groups of nodes were copied at different stops. --control copies all nodes at one stop."""

import subprocess
import time

from harness.operated_cluster import IS_CONTROL, OperatedCluster, run_reproduction

FIRST_GROUP, SECOND_GROUP = [0, 1, 2, 3], [4, 5, 6, 7]
KEYS = [f"key{number:02}" for number in range(40)]


def back_up_nodes(cluster, indexes):
    cluster.stop_nodes(*indexes)
    for index in indexes:
        disk = cluster.get_disks(index)[0]
        subprocess.run(["rsync", "-aH", f"{disk}/", f"{disk}.backup/"], check=True)
    cluster.start_nodes(*indexes)
    cluster.wait_until_healthy()


def run_scenario():
    with OperatedCluster(8, 1, 4, 1) as cluster:
        cluster.start_service()
        if not IS_CONTROL:
            back_up_nodes(cluster, SECOND_GROUP)
        cluster.put_objects(0, "data", KEYS)
        back_up_nodes(cluster, cluster.nodes if IS_CONTROL else FIRST_GROUP)
        cluster.stop_nodes(*cluster.nodes)
        for index in cluster.nodes:
            disk = cluster.get_disks(index)[0]
            cluster.empty_directory(disk)
            subprocess.run(["rsync", "-aH", f"{disk}.backup/", f"{disk}/"], check=True)
        cluster.start_nodes(*cluster.nodes)
        time.sleep(2)
        exit_status, output = cluster.run_command("restore", "--confirm")
        print(output)
        if exit_status != 0:
            assert "command refused" in output and not IS_CONTROL
            return False, "the mixed backup is refused"
        key_count = len(cluster.list_keys(0, "data"))
        return 0 < key_count < len(KEYS), f"the restore reports no loss, and lists {key_count} of {len(KEYS)} keys"


run_reproduction(run_scenario)
