#!/usr/bin/env python3
"""On each ext4 drive of one node, one inode that holds no object data is cleared, or one sector becomes unreadable.

Each drive is in another set, and must heal. --control clears the inode of Pebble's OPTIONS file on each instead.
--index-inode adds the inode of the index directory, which still keeps its disk offline.
"""

import sys
import time

from harness.growth_cluster import exit_with_result, print_log
from harness.volumes import IS_CONTROL, FaultyImage, describe_disk, get_disks, list_blocks, open_cluster

CASES = [
    ("inode", "shardwalk-disk.json"),
    ("inode", "shardwalk-disk-backup.json"),
    ("inode", "shardwalk-ballast"),
    ("inode", "shardwalk-index/stopped-*"),
    ("inode", "shardwalk-index/marker.format-version.*"),
    ("sector", "shardwalk-disk*.json"),
    ("sector", "shardwalk-ballast"),
    ("sector", "shardwalk-index"),
]


def run_test():
    cases = (
        [("inode", "shardwalk-index/OPTIONS-*")] * 2
        if IS_CONTROL
        else CASES + [("inode", "shardwalk-index")] * ("--index-inode" in sys.argv)
    )
    with open_cluster(4, len(cases), 4, 1) as (cluster, create_volume):
        volumes = [
            create_volume(cluster.get_drive_path(0, index), image_class=FaultyImage if kind == "sector" else None)
            for index, (kind, _) in enumerate(cases)
        ]
        cluster.start_service()
        cluster.put_objects(1, [f"key{number}" for number in range(50)], 150_000)
        cluster.kill_nodes(0, signal_number=15)
        for volume, (kind, pattern) in zip(volumes, cases):
            paths = list(volume.path.glob(pattern))
            assert paths, pattern
            if kind == "inode":
                volume.clear_inodes(*paths)
                continue
            blocks = {list_blocks(path)[0] for path in paths}
            volume.unmount_volume()
            volume.faulty_image.bad_blocks = blocks
            volume.mount_volume()
        cluster.start_nodes(0)
        time.sleep(75)
        log_lines, disks, failure_count = cluster.get_log_path(0).read_text().splitlines(), get_disks(cluster, 1), 0
        for volume, case in zip(volumes, cases):
            offline_count = sum('"disk is offline"' in line and f'"{volume.path}"' in line for line in log_lines)
            failure_count += disks[volume.path]["state"] != "healthy" or offline_count > 5
            print_log(case, f"{offline_count=}", describe_disk(cluster, 1, volume.path)[:140])
        return int(failure_count > 0)


exit_with_result(run_test)
