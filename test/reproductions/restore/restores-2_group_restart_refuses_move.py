"""A documented move of one group's disks is refused if an unrelated group restarts while the disks are copied.

All nodes stop, the second group's disks are moved, and the other groups start. With --control, the third group does not restart afterwards.
"""

import shutil
import time

from harness.installed_cluster import wait_until
from harness.operated_cluster import IS_CONTROL, OperatedCluster, run_reproduction

TABLE_GROUP, MOVED_GROUP, THIRD_GROUP = [0, 1, 2, 3], [4, 5, 6, 7], [8, 9, 10, 11]
KEYS = [f"key{number:02}" for number in range(40)]


def check_move() -> tuple[bool, str]:
    with OperatedCluster(12, 1, 4, 1) as cluster:
        cluster.start_service()
        cluster.put_objects(0, "data", KEYS)
        cluster.stop_nodes(*cluster.nodes)
        cluster.start_nodes(*TABLE_GROUP, *THIRD_GROUP)
        cluster.wait_until_ready()
        if not IS_CONTROL:
            cluster.stop_nodes(*THIRD_GROUP)
            cluster.start_nodes(*THIRD_GROUP)
            cluster.wait_until_ready()
        time.sleep(3)
        for index in MOVED_GROUP:
            disk = cluster.get_disks(index)[0]
            shutil.copytree(disk.rename(disk.with_name("former")), disk)
        cluster.start_nodes(*MOVED_GROUP)
        time.sleep(2)
        exit_status, output = cluster.run_command("restore", "--confirm", "--keep-access-keys")
        print(output)
        if exit_status != 0:
            assert "copied at an earlier stop" in output
            print("with --assume-one-stop:", *cluster.run_command("restore", "--confirm", "--keep-access-keys", "--assume-one-stop"))
            return True, "the move is refused, although the moved disks have their set's latest state"
        assert wait_until(lambda: cluster.send_request(0, "GET", "/data").status == 200, 30)
        assert cluster.list_keys(0, "data") == KEYS
        return False, "the move is accepted"


run_reproduction(check_move)
