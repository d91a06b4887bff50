"""Two drives are replaced, one after the other, between a backup and its refresh in place. That backup must restore.

--control restarts those nodes without replacing their drives.
"""

import collections
import shutil

from harness.mounted_cluster import Cluster, run_scenario, wait_until

KEYS = [f"key{index}" for index in range(50)]


def copy_disks(cluster):
    for index in cluster.nodes:
        shutil.copytree(cluster.get_disks(index)[0], cluster.directory / f"backup{index}", dirs_exist_ok=True)


def check_restore(is_control):
    with Cluster(node_count=4, disk_count=1, set_size=4, parity=1) as cluster:
        for _ in range(3):
            cluster.start_nodes(*cluster.nodes)
            cluster.wait_until_ready()
            cluster.create_bucket("data")
            cluster.put_objects(0, "data", KEYS[:10])
            cluster.stop_nodes(*cluster.nodes)
        copy_disks(cluster)
        cluster.start_nodes(*cluster.nodes)
        cluster.wait_until_ready()
        for index in (0, 1):
            cluster.stop_nodes(index)
            if not is_control:
                cluster.replace_drive(cluster.get_disks(index)[0])
            cluster.start_nodes(index)
            cluster.wait_until_ready()
        cluster.put_objects(0, "data", KEYS)
        cluster.stop_nodes(*cluster.nodes)
        copy_disks(cluster)
        for index in cluster.nodes:
            cluster.replace_drive(cluster.get_disks(index)[0])
            shutil.copytree(cluster.directory / f"backup{index}", cluster.get_disks(index)[0], dirs_exist_ok=True)
        cluster.start_nodes(*cluster.nodes)
        print("restore:", *cluster.run_command("restore", "--confirm"))
        if not wait_until(lambda: cluster.send_request(2, "HEAD", "/data").status == 200, 30):
            print(cluster.run_command("status")[1])
            return True
        statuses = collections.Counter(cluster.send_request(2, "GET", f"/data/{key}").status for key in KEYS)
        print(f"GET: {dict(statuses)}")
        return statuses[200] < len(KEYS)


run_scenario(check_restore)
