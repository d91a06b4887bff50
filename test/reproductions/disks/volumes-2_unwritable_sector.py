#!/usr/bin/env python3
"""One sector of a shard file on ext4 fails reads and writes. All other sectors of the drive work.

The disk must replace the file and stay online. With --control a write repairs the sector.
"""

import time

from harness.growth_cluster import exit_with_result, print_log
from harness.volumes import IS_CONTROL, FaultyImage, describe_disk, evict_pages, list_blocks, open_cluster

KEYS, REPEAT_COUNT = ["object"], 500_000


def run_test():
    with open_cluster(4, 1, 4, 1) as (cluster, create_volume):
        volume = create_volume(cluster.get_drive_path(0, 0), image_class=FaultyImage)
        image = volume.faulty_image
        cluster.start_service()
        cluster.put_objects(3, KEYS, REPEAT_COUNT)
        time.sleep(2)
        (shard_path,) = volume.path.glob("shardwalk-shards/*/*")
        blocks = list_blocks(shard_path)
        evict_pages(shard_path)
        image.fails_writes, image.bad_blocks = not IS_CONTROL, {blocks[len(blocks) // 3]}
        assert cluster.run_command("disk", "scrub", "node0")[0] == 0
        time.sleep(10)
        assert image.failed_read_count > 0, "no read reached the sector"
        is_ready = cluster.wait_until_ready(None, 60)
        offline_count = cluster.get_log_path(0).read_text().count('"msg":"disk is offline"')
        print_log(f"{is_ready=} {offline_count=} failed_write_count={image.failed_write_count}", describe_disk(cluster, 3, volume.path))
        return int(not is_ready)


exit_with_result(run_test)
