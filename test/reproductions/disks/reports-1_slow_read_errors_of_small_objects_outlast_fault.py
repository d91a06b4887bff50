#!/usr/bin/env python3
"""The scenario of media-1 with an object of 200 KB, whose shards are in the payload log.

While node1 is down, reads of one sector on node0 fail after 6 s, for 50 s. Once the drive works again, a GET that
is retried every second must succeed within 30 s. --control uses an object of 600 KB, which has shard files.
"""

import time

from harness.growth_cluster import exit_with_result, print_log, wait_until
from harness.volumes import IS_CONTROL, FaultyImage, describe_disk, evict_pages, list_blocks, open_cluster

KEYS, REPEAT_COUNT, FAULT_SECONDS, MAX_RECOVERY_SECONDS = (
    ["object"],
    100_000 if IS_CONTROL else 33_000,
    50,
    30,
)


def run_test():
    with open_cluster(4, 1, 4, 1) as (cluster, create_volume):
        volume = create_volume(cluster.get_drive_path(0, 0), size="400M", image_class=FaultyImage)
        image = volume.faulty_image
        cluster.start_service()
        cluster.put_objects(3, KEYS, REPEAT_COUNT)
        time.sleep(2)
        # After a restart the payload is in no cache of the process.
        cluster.kill_nodes(0, signal_number=15)
        cluster.start_nodes(0)
        assert cluster.wait_until_ready()
        cluster.kill_nodes(1, signal_number=15)
        path = max(
            volume.path.glob("shardwalk-shards/*/*" if IS_CONTROL else "shardwalk-index/payloads-*"),
            key=lambda path: path.stat().st_size,
        )
        blocks = list_blocks(path)
        evict_pages(path)
        image.read_delay_seconds, image.bad_blocks = 6, {blocks[10]}
        fault_end = time.monotonic() + FAULT_SECONDS
        print_log("GET during the fault:", cluster.count_get_statuses(3, KEYS, REPEAT_COUNT))
        time.sleep(max(fault_end - time.monotonic(), 0))
        image.bad_blocks = set()
        assert image.failed_read_count > 0, "no read reached the sector"
        path.read_bytes()
        print_log(f"the fault has ended and the file is readable: failed_read_count={image.failed_read_count}")
        start_time = time.monotonic()
        print_log(
            cluster.send_request(3, "GET", "/data/object").status,
            describe_disk(cluster, 3, volume.path),
        )
        is_readable = wait_until(
            lambda: cluster.count_get_statuses(3, KEYS, REPEAT_COUNT) == {200: 1},
            110,
            1,
        )
        recovery_seconds = time.monotonic() - start_time
        print_log(f"{is_readable=} {recovery_seconds=:.0f}")
        return int(recovery_seconds > MAX_RECOVERY_SECONDS)


exit_with_result(run_test)
