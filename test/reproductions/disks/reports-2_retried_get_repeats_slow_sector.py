#!/usr/bin/env python3
"""The scenario of sectors-4, with a client that retries its GET of the damaged object, 5 s after each failure.

One of four nodes is stopped, and one sector of one shard file fails after 8 s. At least a third of the seconds must
have a successful PUT of another key. --control sends a single GET. RETRY_SECONDS sets the client's delay.
"""

import os
import threading
import time

from harness.growth_cluster import exit_with_result, print_log
from harness.volumes import IS_CONTROL, FaultyImage, evict_pages, list_blocks, open_cluster

RETRY_SECONDS = int(os.environ.get("RETRY_SECONDS", "5"))
WARM_UP_SECONDS, MEASURED_SECONDS = 70, int(os.environ.get("MEASURED_SECONDS", "90"))


def run_test():
    with open_cluster(4, 1, 4, 1) as (cluster, create_volume):
        volume = create_volume(cluster.get_drive_path(0, 0), size="400M", image_class=FaultyImage)
        image = volume.faulty_image
        cluster.start_service()
        cluster.put_objects(3, ["object"], 100_000)
        time.sleep(2)
        (shard_path,) = volume.path.glob("shardwalk-shards/*/*")
        blocks = list_blocks(shard_path)
        evict_pages(shard_path)
        cluster.kill_nodes(1, signal_number=15)
        image.read_delay_seconds, image.bad_blocks = 8, {blocks[10]}

        def retry_get():
            while cluster.send_request(3, "GET", "/data/object").status != 200 and not IS_CONTROL:
                time.sleep(RETRY_SECONDS)

        threading.Thread(target=retry_get, daemon=True).start()
        time.sleep(WARM_UP_SECONDS)
        assert image.failed_read_count > 0, "no read reached the sector"
        available_seconds, start_time, earlier_read_count = (
            set(),
            time.monotonic(),
            image.failed_read_count,
        )
        while time.monotonic() < start_time + MEASURED_SECONDS:
            if cluster.send_request(2, "PUT", "/data/other", body=b"content", timeout_seconds=3).status == 200:
                available_seconds.add(int(time.monotonic() - start_time))
            time.sleep(0.2)
        print_log(
            f"PUTs succeeded in {len(available_seconds)} of {MEASURED_SECONDS} seconds; failed sector reads meanwhile: {image.failed_read_count - earlier_read_count}"
        )
        image.bad_blocks = set()
        return int(3 * len(available_seconds) < MEASURED_SECONDS)


exit_with_result(run_test)
