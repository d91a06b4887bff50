#!/usr/bin/env python3
"""The inode of one shard file on one ext4 drive is cleared, so that each access to its name fails with EUCLEAN.

The disk must rebuild the shard and become ready. --control clears the inode of the file's directory instead.
"""

import os
import subprocess
import sys
import time

from harness.single_set_cluster import IS_CONTROL, open_cluster, require_condition, wait_until


def run_program(*arguments):
    subprocess.run(arguments, check=True, capture_output=True)


with open_cluster() as cluster:
    drive_path, image_path = cluster.disk_paths[0], cluster.directory / "drive.img"
    saved_path = drive_path.rename(drive_path.with_name("saved"))
    drive_path.mkdir()
    run_program("truncate", "-s", "1G", image_path)
    run_program("mkfs.ext4", "-q", image_path)
    run_program("mount", "-o", "loop,errors=continue", image_path, drive_path)
    cluster.mount_points.append(drive_path)
    run_program("cp", "-a", f"{saved_path}/.", drive_path)
    cluster.start_service()
    for index in range(10):
        require_condition(cluster.send_request(3, "PUT", f"/data/{index}", os.urandom(600_000)).status == 200, "PUT failed")
    time.sleep(2)
    cluster.stop_nodes(0)
    shard_path = min(drive_path.glob("shardwalk-shards/*/*"))
    inode = (shard_path.parent if IS_CONTROL else shard_path).stat().st_ino
    run_program("umount", drive_path)
    run_program("debugfs", "-w", "-R", f"clri <{inode}>", image_path)
    run_program("mount", "-o", "loop,errors=continue", image_path, drive_path)
    cluster.start_nodes(0)
    time.sleep(3)
    is_ready = wait_until(cluster.is_ready, 60)
    disk = cluster.get_disks()[0]
    offline_count = cluster.read_log(0).count('"msg":"disk is offline"')
    print(f"{is_ready=} {offline_count=} {disk['state']}: {disk.get('detail', '')}")
    sys.exit(0 if is_ready else 1)
