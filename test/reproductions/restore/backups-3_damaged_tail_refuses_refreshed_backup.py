"""A backup is refreshed in place once, with no replaced drive. One byte of one disk's manifest-tail is damaged in it.

After the restore, that disk must open or heal. --control leaves the damage out.
"""

import subprocess

from harness.mounted_cluster import Cluster, run_scenario, wait_until


def check_restore(is_control):
    keys = [f"key{number:04}" for number in range(200)]
    with Cluster(4, 1, 4, 1) as cluster:
        paths = [cluster.get_disks(index)[0] for index in cluster.nodes]
        for added_keys in (keys[:100], keys[100:]):
            cluster.start_nodes(*cluster.nodes)
            cluster.wait_until_ready()
            cluster.create_bucket("data")
            cluster.put_objects(0, "data", added_keys)
            cluster.stop_nodes(*cluster.nodes)
            for path in paths:
                subprocess.run(["cp", "-a", f"{path}/.", f"{path}.backup"], check=True)
        if not is_control:
            with open(f"{paths[0]}.backup/shardwalk-index/manifest-tail", "r+b") as file:
                file.seek(8000)
                file.write(b"\1")
        for index, path in enumerate(paths):
            cluster.replace_drive(path)
            subprocess.run(["cp", "-a", f"{path}.backup/.", path], check=True)
        cluster.start_nodes(*cluster.nodes)
        print("restore:", *cluster.run_command("restore", "--confirm"))
        if not wait_until(lambda: cluster.run_command("status", "--check")[0] == 0, 45):
            print(cluster.run_command("status")[1])
            return True
        return cluster.list_keys(0, "data") != keys


run_scenario(check_restore)
