""""restore" accepts groups from two stops if a node of the first group had missed the previous start of the cluster.

With --control, that node takes part in the previous start.
"""

import subprocess
import time

from harness.operated_cluster import IS_CONTROL, OperatedCluster, run_reproduction

TABLE_GROUP, OTHER_GROUP, STALE_NODE = [0, 1, 2, 3], [4, 5, 6, 7], 4
KEYS = [f"key{number:02}" for number in range(40)]


def back_up_nodes(cluster: OperatedCluster, indexes: list[int]) -> None:
    cluster.stop_nodes(*(index for index in indexes if index in cluster.processes))
    for index in indexes:
        disk = cluster.get_disks(index)[0]
        subprocess.run(["rsync", "-aH", f"{disk}/", f"{disk}.backup/"], check=True)
    cluster.start_nodes(*indexes)
    cluster.wait_until_healthy()
    time.sleep(5)


def check_restore() -> tuple[bool, str]:
    with OperatedCluster(8, 1, 4, 1) as cluster:
        cluster.start_service()
        cluster.stop_nodes(*cluster.nodes)
        cluster.start_nodes(*(index for index in cluster.nodes if IS_CONTROL or index != STALE_NODE))
        cluster.wait_until_ready()
        time.sleep(2)
        back_up_nodes(cluster, OTHER_GROUP)
        cluster.put_objects(0, "data", KEYS)
        back_up_nodes(cluster, TABLE_GROUP)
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
            assert "different stops" in output
            return False, "the mixed backup is refused"
        key_count = len(cluster.list_keys(0, "data"))
        return key_count < len(KEYS), f"the restore reports no loss, and lists {key_count} of {len(KEYS)} keys"


run_reproduction(check_restore)
