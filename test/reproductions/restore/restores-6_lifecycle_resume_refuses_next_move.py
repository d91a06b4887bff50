"""Two groups' disks are moved in turn. "lifecycle resume" after the first move makes "restore" refuse the second.

With --control, expiry is resumed before the second group stops.
"""

import shutil

from harness.installed_cluster import wait_until
from harness.operated_cluster import IS_CONTROL, OperatedCluster, run_reproduction

FIRST_GROUP, SECOND_GROUP = [4, 5, 6, 7], [8, 9, 10, 11]
KEYS = [f"key{number:02}" for number in range(40)]


def move_disks(cluster: OperatedCluster, indexes: list[int]) -> tuple[int, str]:
    for index in indexes:
        disk = cluster.get_disks(index)[0]
        shutil.copytree(disk.rename(disk.with_name("former")), disk)
    cluster.start_nodes(*indexes)
    return cluster.run_command("restore", "--confirm", "--keep-access-keys")


def check_moves() -> tuple[bool, str]:
    with OperatedCluster(12, 1, 4, 1) as cluster:
        cluster.start_service()
        cluster.put_objects(0, "data", KEYS)
        cluster.stop_nodes(*FIRST_GROUP)
        assert move_disks(cluster, FIRST_GROUP)[0] == 0
        cluster.wait_until_healthy()
        if IS_CONTROL:
            cluster.run_checked("lifecycle", "resume")
        cluster.stop_nodes(*SECOND_GROUP)
        print(cluster.run_checked("lifecycle", "resume"))
        exit_status, output = move_disks(cluster, SECOND_GROUP)
        if exit_status != 0:
            assert "have adopted version" in output, output
            return True, output
        assert wait_until(lambda: cluster.send_request(0, "GET", "/data").status == 200, 30)
        assert cluster.list_keys(0, "data") == KEYS
        return False, "both moves are accepted"


run_reproduction(check_moves)
