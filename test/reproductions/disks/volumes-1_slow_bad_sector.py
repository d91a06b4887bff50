#!/usr/bin/env python3
"""One sector of a shard file on ext4 is unreadable, and the drive takes 8 s to report each failed read. Linux tries three times.

A GET hits it. After the cluster is ready again, another drive is replaced. The object must stay readable.
With --control the same sector fails at once.
"""

import time

from harness.growth_cluster import exit_with_result, print_log, wait_until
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
        image.read_delay_seconds, image.bad_blocks = 0 if IS_CONTROL else 8, {blocks[len(blocks) // 3]}
        assert cluster.count_get_statuses(2, KEYS, REPEAT_COUNT) == {200: 1}
        assert wait_until(lambda: image.failed_read_count > 0, 10), "no read reached the sector"
        time.sleep(5 if IS_CONTROL else 40)
        assert cluster.wait_until_ready(None, 60)
        print_log(
            f"after the GET: failed_read_count={image.failed_read_count} bad_blocks={image.bad_blocks}",
            describe_disk(cluster, 3, volume.path),
        )
        print_log("status --check exits with", cluster.run_command("status", "--check")[0])
        cluster.kill_nodes(1, signal_number=15)
        cluster.empty_drive(1, 0)
        cluster.start_nodes(1)
        cluster.wait_until_ready([1], 20)
        statuses = cluster.count_get_statuses(3, KEYS, REPEAT_COUNT)
        print_log("GET after node1 got a new drive:", statuses, describe_disk(cluster, 3, cluster.get_drive_path(1, 0))[:200])
        return int(statuses != {200: 1})


exit_with_result(run_test)
