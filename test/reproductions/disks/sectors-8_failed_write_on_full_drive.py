#!/usr/bin/env python3
"""A drive has less free space than one of its shard files, and one sector of that file is unreadable.

The first write to that sector fails, and any later one repairs it. The disk must heal. With --control the first write repairs it.
"""

import os
import shutil
import time

from harness.growth_cluster import exit_with_result, print_log, wait_until
from harness.volumes import IS_CONTROL, FaultyImage, describe_disk, evict_pages, list_blocks, open_cluster

KEYS, REPEAT_COUNT, FREE_SIZE = ["object"], 100_000_000, 40 << 20


def run_test():
    with open_cluster(4, 1, 4, 1) as (cluster, create_volume):
        volume = create_volume(cluster.get_drive_path(0, 0), image_class=FaultyImage)
        image = volume.faulty_image
        cluster.start_service()
        cluster.put_objects(3, KEYS, REPEAT_COUNT)
        time.sleep(2)
        (shard_path,) = volume.path.glob("shardwalk-shards/*/*")
        with open(volume.path / "other-data", "wb") as file:
            os.posix_fallocate(file.fileno(), 0, shutil.disk_usage(volume.path).free - FREE_SIZE)
        blocks = list_blocks(shard_path)
        evict_pages(shard_path)
        image.fails_writes, image.bad_blocks = not IS_CONTROL, {blocks[100]}
        assert cluster.send_request(2, "GET", "/data/object", headers={"range": "bytes=0-9999999"}).status == 206
        assert wait_until(lambda: image.failed_read_count > 0, 10), "no read reached the sector"
        assert wait_until(lambda: image.failed_write_count > 0 or not image.bad_blocks, 30), "no write reached the sector"
        image.fails_writes = False
        time.sleep(5)
        is_ready = cluster.wait_until_ready(None, 45)
        print_log(
            f"{is_ready=} failed_write_count={image.failed_write_count} free_size={shutil.disk_usage(volume.path).free}",
            describe_disk(cluster, 3, volume.path),
        )
        return int(not is_ready)


exit_with_result(run_test)
