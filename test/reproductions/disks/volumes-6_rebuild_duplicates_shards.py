#!/usr/bin/env python3
"""An ext4 drive that is 55% full has one damaged shard inode, and heals. Later its index loses a file.

The second healing must need no space, because the disk keeps its shards. --control deletes the shard file instead of damaging its inode.
"""

import shutil
import time

from harness.growth_cluster import exit_with_result, print_log
from harness.volumes import IS_CONTROL, describe_disk, open_cluster

KEYS, REPEAT_COUNT = [f"key{number:03}" for number in range(125)], 500_000


def run_test():
    with open_cluster(4, 1, 4, 1) as (cluster, create_volume):
        volume = create_volume(cluster.get_drive_path(0, 0), size="256M")

        def print_state(label):
            usage, file_count = shutil.disk_usage(volume.path), len(list(volume.path.glob("shardwalk-shards/**/*-0")))
            print_log(f"{label}: used={usage.used / usage.total:.0%} {file_count=}", describe_disk(cluster, 3, volume.path)[:300])

        cluster.start_service()
        cluster.put_objects(3, KEYS, REPEAT_COUNT)
        time.sleep(2)
        cluster.kill_nodes(0, signal_number=15)
        shard_path = min(volume.path.glob("shardwalk-shards/*/*"))
        shard_path.unlink() if IS_CONTROL else volume.clear_inodes(shard_path)
        cluster.start_nodes(0)
        time.sleep(3)
        assert cluster.wait_until_ready()
        print_state("after the first fault")
        cluster.kill_nodes(0, signal_number=15)
        for path in volume.path.glob("shardwalk-index/MANIFEST-*"):
            path.unlink()
        cluster.start_nodes(0)
        time.sleep(3)
        is_ready = cluster.wait_until_ready(None, 90)
        print_state(f"after the second fault, {is_ready=}")
        return int(not is_ready)


exit_with_result(run_test)
