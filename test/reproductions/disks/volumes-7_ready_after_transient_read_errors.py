#!/usr/bin/env python3
"""While a new drive heals, the shard files on one other drive fail to read for 6 s. No byte is damaged.

A minute later, once the cluster calls that safe, a third drive is replaced. --control leaves the read errors out.
"""

import time

from harness.growth_cluster import exit_with_result, print_log
from harness.volumes import IS_CONTROL, FaultyImage, describe_disk, evict_pages, list_blocks, open_cluster

KEYS, REPEAT_COUNT = [f"key{number:02}" for number in range(30)], 150_000


def run_test():
    with open_cluster(4, 1, 4, 1) as (cluster, create_volume):
        volume = create_volume(cluster.get_drive_path(1, 0), image_class=FaultyImage)

        def replace_drive(index):
            cluster.kill_nodes(index, signal_number=15)
            cluster.empty_drive(index, 0)
            cluster.start_nodes(index)

        cluster.start_service()
        cluster.put_objects(3, KEYS, REPEAT_COUNT)
        time.sleep(2)
        blocks = set()
        for path in cluster.list_shard_files(1, 0):
            blocks.update(list_blocks(path))
            evict_pages(path)
        volume.faulty_image.bad_blocks = set() if IS_CONTROL else blocks
        replace_drive(0)
        time.sleep(6)
        volume.faulty_image.bad_blocks = set()
        time.sleep(5 if IS_CONTROL else 60)
        assert cluster.count_get_statuses(3, KEYS, REPEAT_COUNT) == {200: len(KEYS)}
        time.sleep(5)
        is_ready = cluster.wait_until_ready(None, 5)
        print_log(f"all objects are readable, {is_ready=}, node0:", describe_disk(cluster, 3, cluster.get_drive_path(0, 0))[:200])
        print_log("status --check:", *cluster.run_command("status", "--check"))
        status, _ = cluster.run_command("status", "--safe-to-stop", "node2")
        print_log("status --safe-to-stop node2 exits with", status)
        if not is_ready or status != 0:
            return 0
        replace_drive(2)
        cluster.wait_until_ready(None, 30)
        statuses = cluster.count_get_statuses(3, KEYS, REPEAT_COUNT)
        print_log("GETs after node2 got a new drive:", statuses)
        return int(statuses != {200: len(KEYS)})


exit_with_result(run_test)
