"""All machines of one of two sets are lost twice. Two drives from before the first recovery are present at the second.

That must be refused, or keep the deleted keys deleted. --control leaves those drives out.
Without their creation stamps, copies stand in for them.
"""

import shutil
import time

from harness.mounted_cluster import Cluster, run_scenario

KEYS = [f"key{number:02}" for number in range(40)]
LOST_NODES = [4, 5, 6, 7]


def replace_machines(cluster, restored_nodes=()):
    cluster.stop_nodes(*LOST_NODES)
    for index in LOST_NODES:
        cluster.replace_drive(cluster.get_disks(index)[0])
        cluster.empty_directory(cluster.get_path(index, "state"))
    for index in restored_nodes:
        shutil.copytree(cluster.get_path(index, "original"), cluster.get_disks(index)[0], dirs_exist_ok=True)
    cluster.start_nodes(*LOST_NODES)
    time.sleep(5)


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
        cluster.check_command("recover", "--set", "1", "--confirm")
        cluster.wait_until_ready()
        assert all(cluster.send_request(0, "DELETE", f"/data/{key}").status == 204 for key in KEYS)

        replace_machines(cluster, [] if is_control else LOST_NODES[:2])
        exit_status, output = cluster.run_command("recover", "--set", "1", "--confirm")
        print("recover:", exit_status, output)
        if exit_status != 0:
            assert "gave up the disks [0 1]" in output
            replace_machines(cluster)
            cluster.check_command("recover", "--set", "1", "--confirm")
        cluster.wait_until_ready()
        revived_count = len(cluster.list_keys(0, "data"))
        print(f"{revived_count} of {len(KEYS)} deleted keys are listed")
        return revived_count > 0


run_scenario(check_second_recovery)
