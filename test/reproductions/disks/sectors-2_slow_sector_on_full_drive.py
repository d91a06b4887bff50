#!/usr/bin/env python3
"""A drive has less free space than one of its shard files. One sector of that file is unreadable until it is written,
and the drive takes 1.5 s to report each failed read. The disk must be repaired. With --control the sector fails at once.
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
        image.read_delay_seconds, image.bad_blocks = 0 if IS_CONTROL else 1.5, {blocks[100]}
        assert cluster.send_request(2, "GET", "/data/object", headers={"range": "bytes=0-9999999"}).status == 206
        assert wait_until(lambda: image.failed_read_count > 0, 10), "no read reached the sector"
        time.sleep(10)
        is_ready = cluster.wait_until_ready(None, 60)
        print_log(
            f"{is_ready=} bad_blocks={image.bad_blocks} free_size={shutil.disk_usage(volume.path).free}",
            describe_disk(cluster, 3, volume.path),
        )
        print_log("PUT of 1 MB:", cluster.send_request(3, "PUT", "/data/other", body=bytes(1_000_000)).status)
        return int(not is_ready)


exit_with_result(run_test)
