"""A backup of 0.2.0 is copied over the upgraded disks. They must stay offline, or serve the backup's objects.

SHARDWALK_OLD_BIN is the binary of 0.2.0. --update takes the backup with SHARDWALK_BIN instead, and restores it with `cp -au`.
--control empties the drives before the restore.
"""

import os
import subprocess
import sys

from harness.mounted_cluster import BINARY, Cluster, run_scenario, wait_until


def check_restore(is_control):
    is_update = "--update" in sys.argv
    first_binary = BINARY if is_update else os.environ["SHARDWALK_OLD_BIN"]
    with Cluster(node_count=4, disk_count=1, set_size=4, parity=1, binary=first_binary) as cluster:
        cluster.start_nodes(*cluster.nodes)
        cluster.wait_until_ready()
        cluster.create_bucket("data")
        keys = [f"key{number:03}" for number in range(500)]
        cluster.put_objects(0, "data", keys)
        cluster.stop_nodes(*cluster.nodes)
        for index in cluster.nodes:
            subprocess.run(["cp", "-a", cluster.get_disks(index)[0], cluster.directory / f"backup{index}"], check=True)
        cluster.binary = BINARY
        cluster.start_nodes(*cluster.nodes)
        cluster.wait_until_ready()
        assert all(cluster.send_request(0, "DELETE", f"/data/{key}").status == 204 for key in keys[:100])
        cluster.put_objects(0, "data", [f"later{number:03}" for number in range(200)])
        cluster.stop_nodes(*cluster.nodes)
        for index in cluster.nodes:
            disk_path = cluster.get_disks(index)[0]
            if is_control:
                cluster.replace_drive(disk_path)
            subprocess.run(["cp", "-au" if is_update else "-a", f"{cluster.directory}/backup{index}/.", disk_path], check=True)
        cluster.start_nodes(*cluster.nodes)
        print("restore:", *cluster.run_command("restore", "--confirm"))
        if not wait_until(lambda: cluster.send_request(0, "GET", "/-/available").status == 200, 20):
            assert not is_control and "two copies" in (cluster.directory / "0.log").read_text()
            print("the nodes refuse the directories")
            return False
        check_status = cluster.run_command("status", "--check", "--wait", "5s")[0]
        listed_keys = cluster.list_keys(0, "data")
        unreadable_count = sum(cluster.send_request(0, "GET", f"/data/{key}").status != 200 for key in listed_keys[-20:])
        print(f"{check_status=} missing_count={len(set(keys) - set(listed_keys))} {unreadable_count=} of the last 20 listed keys")
        return listed_keys != keys


run_scenario(check_restore)
