#!/usr/bin/env python3
"""While one node is down, another node's drive has a transient fault: its reads of one shard file fail after 6 s. A client sends one GET.

Once the drive works again only one disk is absent, so the GET must succeed. With --control the reads fail at once.
"""

import time

from harness.growth_cluster import exit_with_result, print_log, wait_until
from harness.volumes import IS_CONTROL, FaultyImage, describe_disk, evict_pages, list_blocks, open_cluster

KEYS, REPEAT_COUNT, FAULT_SECONDS, MAX_RECOVERY_SECONDS = ["object"], 100_000, 50, 20


def run_test():
    with open_cluster(4, 1, 4, 1) as (cluster, create_volume):
        volume = create_volume(cluster.get_drive_path(0, 0), image_class=FaultyImage)
        image = volume.faulty_image
        cluster.start_service()
        cluster.put_objects(3, KEYS, REPEAT_COUNT)
        time.sleep(2)
        cluster.kill_nodes(1, signal_number=15)
        assert cluster.count_get_statuses(3, KEYS, REPEAT_COUNT) == {200: 1}
        (shard_path,) = volume.path.glob("shardwalk-shards/*/*")
        blocks = list_blocks(shard_path)
        evict_pages(shard_path)
        image.read_delay_seconds, image.bad_blocks = 0 if IS_CONTROL else 6, {blocks[10]}
        fault_end = time.monotonic() + FAULT_SECONDS
        cluster.count_get_statuses(3, KEYS, REPEAT_COUNT)
        time.sleep(max(fault_end - time.monotonic(), 0))
        image.bad_blocks = set()
        assert image.failed_read_count > 0, "no read reached the sector"
        shard_path.read_bytes()
        print_log(f"the fault has ended and the shard file is readable: failed_read_count={image.failed_read_count}")
        start_time = time.monotonic()
        print_log(cluster.send_request(3, "GET", "/data/object").status, describe_disk(cluster, 3, volume.path))
        is_readable = wait_until(lambda: cluster.count_get_statuses(3, KEYS, REPEAT_COUNT) == {200: 1}, 120, 1)
        recovery_seconds = time.monotonic() - start_time
        print_log(f"{is_readable=} {recovery_seconds=:.0f}")
        return int(recovery_seconds > MAX_RECOVERY_SECONDS)


exit_with_result(run_test)
