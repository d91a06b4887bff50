#!/usr/bin/env python3
"""One PUT of 1.2 GB goes to healthy ext4 drives that write 5 MB/s each, so that the sync of a shard file takes 80 s.

It must succeed. --control sends the same bytes as 8 consecutive PUTs. It needs 1.7 GB in TMPDIR and 2 GB of page cache.
"""

import contextlib
import os
import pathlib
import threading
import time

from harness.growth_cluster import exit_with_result, print_log
from harness.volumes import IS_CONTROL, FaultyImage, get_disks, open_cluster

BYTES_PER_SECOND, TOTAL_MEGABYTES = 5e6, 1200


class ThrottledImage(FaultyImage):
    is_throttled = False

    def __init__(self, image_path):
        self.write_lock = threading.Lock()
        super().__init__(image_path)

    def write_image(self, offset, data):
        with self.write_lock:
            time.sleep(len(data) / BYTES_PER_SECOND if self.is_throttled else 0)
        super().write_image(offset, data)


def run_test():
    with open_cluster(4, 1, 4, 1) as (cluster, create_volume), contextlib.ExitStack() as stack:
        for index in range(4):
            volume = create_volume(cluster.get_drive_path(index, 0), size="2G", image_class=ThrottledImage)
            # At this rate, the default queue of 128 requests alone would delay other writes for over 20 s.
            setting = pathlib.Path("/sys/block", os.path.basename(volume.device), "queue/nr_requests")
            stack.callback(setting.write_text, setting.read_text())
            setting.write_text("4")
        cluster.start_service()
        object_count, statuses, megabyte = 8 if IS_CONTROL else 1, [], os.urandom(10**6)

        def generate_body():
            yield from [megabyte] * (TOTAL_MEGABYTES // object_count)
            print_log("the body is sent")

        ThrottledImage.is_throttled = True
        for index in range(object_count):
            print_log("PUT", index)
            headers = {"content-length": str(TOTAL_MEGABYTES // object_count * 10**6)}
            statuses.append(
                cluster.send_request(0, "PUT", f"/data/{index}", headers=headers, body=generate_body(), timeout_seconds=150).status
            )
        ThrottledImage.is_throttled = False
        print_log(f"{statuses=}", [disk["state"] for disk in get_disks(cluster, 0).values()])
        print_log(
            *[
                line[line.find('"error"') :][:600]
                for line in cluster.get_log_path(0).read_text().splitlines()
                if "S3 request failed" in line
            ]
        )
        print_log("offline_count:", sum(cluster.get_log_path(index).read_text().count('"msg":"disk is offline"') for index in range(4)))
        assert 0 not in statuses
        return int(set(statuses) != {200})


exit_with_result(run_test)
