#!/usr/bin/env python3
"""One sector of a payload file is unreadable, and the drive takes 8 s to report each failed read. The operator runs `disk replace`.

The disk must heal. With --control the sector fails at once.
"""

import time

from harness.growth_cluster import exit_with_result, print_log
from harness.volumes import IS_CONTROL, FaultyImage, describe_disk, evict_pages, list_blocks, open_cluster

KEYS, REPEAT_COUNT = [f"key{number:03}" for number in range(600)], 4000


def run_test():
    with open_cluster(4, 1, 4, 1) as (cluster, create_volume):
        volume = create_volume(cluster.get_drive_path(0, 0), image_class=FaultyImage)
        image = volume.faulty_image
        cluster.start_service()
        cluster.put_objects(3, KEYS, REPEAT_COUNT)
        time.sleep(2)
        payload_path = max(volume.path.glob("shardwalk-index/payloads-*"), key=lambda path: path.stat().st_size)
        blocks = list_blocks(payload_path)
        evict_pages(payload_path)
        image.read_delay_seconds, image.bad_blocks = 0 if IS_CONTROL else 8, {blocks[len(blocks) // 5]}
        assert cluster.run_command("disk", "replace", "node0", str(volume.path))[0] == 0
        time.sleep(5)
        is_ready = cluster.wait_until_ready([0], 140)
        assert image.failed_read_count > 0, "no read reached the sector"
        offline_count = cluster.get_log_path(0).read_text().count("the drive does not respond")
        print_log(f"{is_ready=} {offline_count=} failed_read_count={image.failed_read_count}", describe_disk(cluster, 3, volume.path))
        return int(not is_ready)


exit_with_result(run_test)
