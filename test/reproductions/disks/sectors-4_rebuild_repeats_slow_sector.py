#!/usr/bin/env python3
"""While one of four nodes is stopped, one GET hits a bad sector whose reads take 8 s to fail. No client reads that object again.

Writes of other keys must succeed at their usual speed once that read has ended. With --control the sector fails at once.
"""

import collections
import time

from harness.growth_cluster import exit_with_result, print_log
from harness.volumes import IS_CONTROL, FaultyImage, describe_disk, evict_pages, list_blocks, open_cluster

MIN_PUT_COUNT = 50  # About 290 fit into the 60 s.


def run_test():
    with open_cluster(4, 1, 4, 1) as (cluster, create_volume):
        volume = create_volume(cluster.get_drive_path(0, 0), image_class=FaultyImage)
        image = volume.faulty_image
        cluster.start_service()
        cluster.put_objects(3, ["object"], 500_000)
        time.sleep(2)
        (shard_path,) = volume.path.glob("shardwalk-shards/*/*")
        blocks = list_blocks(shard_path)
        evict_pages(shard_path)
        cluster.kill_nodes(1, signal_number=15)
        image.read_delay_seconds, image.bad_blocks = 0 if IS_CONTROL else 8, {blocks[len(blocks) // 3]}
        start_time = time.monotonic()
        cluster.send_request(3, "GET", "/data/object", timeout_seconds=5)
        assert image.failed_read_count > 0, "no read reached the sector"
        time.sleep(max(0, start_time + 40 - time.monotonic()))
        statuses, deadline = collections.Counter(), time.monotonic() + 60
        while time.monotonic() < deadline:
            statuses[cluster.send_request(3, "PUT", "/data/other", body=b"content").status] += 1
            time.sleep(0.2)
        offline_count = cluster.get_log_path(0).read_text().count("the drive does not respond")
        print_log(f"{statuses=} {offline_count=} failed_read_count={image.failed_read_count}", describe_disk(cluster, 3, volume.path))
        return int(statuses[200] < max(0.99 * statuses.total(), MIN_PUT_COUNT))


exit_with_result(run_test)
