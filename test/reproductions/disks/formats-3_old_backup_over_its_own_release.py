"""The rest of operator-7. A backup of 0.2.0 (SHARDWALK_OLD_BIN) is extracted over later files of that release, and then upgraded.

The disks must stay offline, or serve the backup's objects. --control empties the drives first.
--refreshed restores a backup that was refreshed in place into empty drives instead, which must open.
"""

import os
import subprocess
import sys

from harness.mounted_cluster import BINARY, Cluster, run_scenario, wait_until


def check_restore(is_control):
    is_refreshed = "--refreshed" in sys.argv
    with Cluster(node_count=4, disk_count=1, set_size=4, parity=1, binary=os.environ["SHARDWALK_OLD_BIN"]) as cluster:
        keys = []
        for prefix in ("earlier", "later"):
            cluster.start_nodes(*cluster.nodes)
            cluster.wait_until_ready()
            cluster.create_bucket("data")
            added_keys = [f"{prefix}{number:05}" for number in range(10_000)]
            cluster.put_objects(0, "data", added_keys)
            cluster.stop_nodes(*cluster.nodes)
            if not keys or is_refreshed:
                keys += added_keys
                for index in cluster.nodes:
                    subprocess.run(["cp", "-a", f"{cluster.get_disks(index)[0]}/.", cluster.directory / f"backup{index}"], check=True)
        for index in cluster.nodes:
            disk_path, archive_path = cluster.get_disks(index)[0], cluster.directory / "backup.tar"
            if is_control or is_refreshed:
                cluster.replace_drive(disk_path)
            subprocess.run(["tar", "-cf", archive_path, "-C", cluster.directory / f"backup{index}", "."], check=True)
            subprocess.run(["tar", "-xf", archive_path, "-C", disk_path], check=True)
        cluster.binary = BINARY
        cluster.start_nodes(*cluster.nodes)
        print("restore:", *cluster.run_command("restore", "--confirm"))
        if not wait_until(lambda: cluster.send_request(0, "HEAD", "/data").status == 200, 20):
            print(output := cluster.run_command("status")[1])
            return is_control or is_refreshed or "two copies" not in output
        listed_keys = cluster.list_keys(0, "data")
        print(f"{len(listed_keys)} keys are listed, and the backup has {len(keys)}")
        return listed_keys != keys


run_scenario(check_restore)
