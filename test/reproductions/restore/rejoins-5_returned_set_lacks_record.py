"""Set 0 has two empty drives during a recovery of set 1, and then gets its original drives back. Set 1's machines are lost again.

Two drives from before the first recovery are present. The second must refuse them, or keep the deleted keys deleted. --control leaves set 0 intact.
"""

import shutil
import time

from harness.mounted_cluster import Cluster, run_scenario

KEYS = [f"key{number:02}" for number in range(40)]
LOST_NODES = [4, 5, 6, 7]
COMMAND = ["recover", "--set", "1", "--confirm"]


def replace_machines(cluster, restored_nodes=()):
    cluster.stop_nodes(*LOST_NODES)
    for index in LOST_NODES:
        cluster.replace_drive(cluster.get_disks(index)[0])
        cluster.empty_directory(cluster.get_path(index, "state"))
    for index in restored_nodes:
        shutil.copytree(cluster.get_path(index, "original"), cluster.get_disks(index)[0], dirs_exist_ok=True)
    cluster.start_nodes(*LOST_NODES)
    time.sleep(5)


def swap_drives_of_set_0(cluster, are_originals):
    cluster.stop_nodes(2, 3)
    for index in (2, 3):
        drive, original = cluster.get_disks(index)[0], cluster.get_path(index, "original")
        if not are_originals:
            shutil.copytree(drive, original, ignore=shutil.ignore_patterns("created-*"))
        cluster.replace_drive(drive)
        if are_originals:
            shutil.copytree(original, drive, dirs_exist_ok=True)
    cluster.start_nodes(2, 3)
    time.sleep(3)


def check_second_recovery(is_control):
    with Cluster(node_count=8, disk_count=1, set_size=4, parity=1) as cluster:
        cluster.start_nodes(*cluster.nodes)
        cluster.wait_until_ready()
        cluster.create_bucket("data")
        cluster.put_objects(0, "data", KEYS)
        cluster.stop_nodes(*LOST_NODES)
        for index in LOST_NODES[:2]:
            shutil.copytree(cluster.get_disks(index)[0], cluster.get_path(index, "original"), ignore=shutil.ignore_patterns("created-*"))
        cluster.start_nodes(*LOST_NODES)
        replace_machines(cluster)
        if not is_control:
            swap_drives_of_set_0(cluster, are_originals=False)
        print("first recovery:", cluster.check_command(*COMMAND))
        if not is_control:
            swap_drives_of_set_0(cluster, are_originals=True)
        cluster.wait_until_ready()
        assert all(cluster.send_request(0, "DELETE", f"/data/{key}").status == 204 for key in KEYS)

        replace_machines(cluster, LOST_NODES[:2])
        exit_status, output = cluster.run_command(*COMMAND)
        print("second recovery:", exit_status, output[:300])
        if exit_status != 0:
            assert "gave up the disks [0 1]" in output
            return False
        cluster.wait_until_ready()
        revived_count = len(cluster.list_keys(0, "data"))
        print(f"{revived_count} of {len(KEYS)} deleted keys are listed")
        return revived_count > 0


run_scenario(check_second_recovery)
