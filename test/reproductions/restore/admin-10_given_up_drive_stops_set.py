"""A set is recovered without survivors, and takes writes. 75 s later, one of its old drives is put back.

--control puts an empty drive there instead.
"""

import subprocess
import time

from harness.mounted_cluster import Cluster, run_scenario, wait_until


def run_recovery(is_control):
    with Cluster(node_count=4, disk_count=1, set_size=4, parity=1) as cluster:
        cluster.start_nodes(*cluster.nodes)
        cluster.wait_until_ready()
        # Any earlier restart raises the old disks' boot numbers above those of new disks.
        cluster.stop_nodes(*cluster.nodes)
        cluster.start_nodes(*cluster.nodes)
        cluster.wait_until_ready()
        cluster.create_bucket("data")
        cluster.put_objects(0, "data", [f"old{number}" for number in range(300)])
        time.sleep(5)
        for index in cluster.nodes:
            cluster.mount_drive(cluster.get_disks(index)[0])  # The old drive stays mounted below the new one.
        time.sleep(4)
        cluster.check_command("recover", "--set", 0, "--confirm")
        cluster.wait_until_ready()
        cluster.create_bucket("data")
        cluster.put_objects(0, "data", [f"new{number}" for number in range(100)])
        time.sleep(75)  # More than purge_interval.
        path = cluster.get_disks(0)[0]
        cluster.stop_nodes(0)
        subprocess.run(["umount", path], check=True)
        if is_control:
            cluster.replace_drive(path)
        cluster.start_nodes(0)
        time.sleep(15)
        is_readable = wait_until(lambda: cluster.send_request(3, "GET", "/data/new0").status == 200, 30)
        print(cluster.run_command("status")[1])
        return not is_readable


run_scenario(run_recovery)
