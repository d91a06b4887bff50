"""The rest of sequences-4. Drives are replaced between a backup and its refresh in place, which follows a kill. That backup must restore.

--control stops the nodes cleanly before the refresh. --same-age restarts the new drives until they have as many boots as the old ones.
"""

import shutil
import signal
import sys

from harness.mounted_cluster import Cluster, run_scenario, wait_until


def copy_disks(cluster):
    for index in cluster.nodes:
        shutil.copytree(cluster.get_disks(index)[0], cluster.directory / f"backup{index}", dirs_exist_ok=True)


def run_boot(cluster, keys, signal_number=signal.SIGTERM):
    cluster.start_nodes(*cluster.nodes)
    cluster.wait_until_ready()
    cluster.create_bucket("data")
    cluster.put_objects(0, "data", keys)
    cluster.stop_nodes(*cluster.nodes, signal_number=signal_number)


def check_restore(is_control):
    earlier_keys, later_keys = ([f"{prefix}{index:04}" for index in range(count)] for prefix, count in (("earlier", 2000), ("later", 500)))
    with Cluster(node_count=4, disk_count=1, set_size=4, parity=1) as cluster:
        for _ in range(3):
            run_boot(cluster, earlier_keys)
        copy_disks(cluster)
        cluster.start_nodes(*cluster.nodes)
        cluster.wait_until_ready()
        for index in (0, 1):
            cluster.stop_nodes(index)
            cluster.replace_drive(cluster.get_disks(index)[0])
            cluster.start_nodes(index)
            cluster.wait_until_ready()
        cluster.stop_nodes(*cluster.nodes)
        for _ in range(3 * ("--same-age" in sys.argv)):
            run_boot(cluster, later_keys[:1])
        run_boot(cluster, later_keys, signal.SIGTERM if is_control else signal.SIGKILL)
        copy_disks(cluster)
        for index in cluster.nodes:
            cluster.replace_drive(cluster.get_disks(index)[0])
            shutil.copytree(cluster.directory / f"backup{index}", cluster.get_disks(index)[0], dirs_exist_ok=True)
        cluster.start_nodes(*cluster.nodes)
        print("restore:", *cluster.run_command("restore", "--confirm"))
        if not wait_until(lambda: all(cluster.send_request(index, "GET", "/-/ready").status == 200 for index in cluster.nodes), 45):
            print(cluster.run_command("status")[1])
            return True
        keys = earlier_keys + later_keys
        wrong_count = sum(cluster.send_request(2, "GET", f"/data/{key}").body != key.encode() for key in keys)
        print(f"{wrong_count=}")
        return wrong_count > 0 or cluster.list_keys(2, "data") != keys


run_scenario(check_restore)
