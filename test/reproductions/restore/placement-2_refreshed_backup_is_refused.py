"""A stopped cluster is backed up twice with "cp -a" into the same directory, and that backup is restored into empty drives.

--control empties the backup directory before the second backup.
"""

import os
import shutil
import subprocess

from harness.mounted_cluster import Cluster, run_scenario, wait_until


def copy_content(source, destination):
    destination.mkdir(exist_ok=True)
    subprocess.run(["cp", "-a", f"{source}/.", destination], check=True)


def run_restore(is_control):
    with Cluster(node_count=4, disk_count=1, set_size=4, parity=1) as cluster:
        expected_bodies = {}
        for backup_number in range(2):
            cluster.start_nodes(*cluster.nodes)
            cluster.wait_until_ready()
            cluster.create_bucket("data")
            for number in range(50 * backup_number, 50 * backup_number + 100):
                path = f"/data/key{number}"
                expected_bodies[path] = os.urandom([100, 50_000, 600_000][number % 3])
                assert cluster.send_request(0, "PUT", path, body=expected_bodies[path]).status == 200
            cluster.stop_nodes(*cluster.nodes)
            for index in cluster.nodes:
                if is_control:
                    shutil.rmtree(cluster.get_path(index, "backup"), ignore_errors=True)
                copy_content(cluster.get_disks(index)[0], cluster.get_path(index, "backup"))
        for index in cluster.nodes:
            cluster.replace_drive(cluster.get_disks(index)[0])
            copy_content(cluster.get_path(index, "backup"), cluster.get_disks(index)[0])
        cluster.start_nodes(*cluster.nodes)
        print("restore:", *cluster.run_command("restore", "--confirm"))
        is_available = wait_until(lambda: cluster.send_request(0, "GET", "/-/available").status == 200, 30)
        print(cluster.run_command("status")[1])
        if not is_available:
            print("recover:", *cluster.run_command("recover", "--set", "0", timeout_seconds=40))
            return True
        intact_count = sum(cluster.send_request(1, "GET", path).body == body for path, body in expected_bodies.items())
        print(f"{intact_count} of {len(expected_bodies)} objects have the content of the second backup")
        return intact_count != len(expected_bodies)


run_scenario(run_restore)
