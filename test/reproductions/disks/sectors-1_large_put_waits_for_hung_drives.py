#!/usr/bin/env python3
"""Two of four drives hang during a PUT of 300 MB. It must get 503 soon after their disks go offline.

With --control the drives fail instead of hanging.
"""

import errno
import threading
import time

from harness.growth_cluster import exit_with_result, print_log
from harness.volumes import IS_CONTROL, FaultyImage, describe_disk, open_cluster

BODY_SIZE, TIMEOUT_SECONDS, WRITABLE_SIZE = 300_000_000, 150, 20_000_000
has_fault_ended = threading.Event()


class HangingImage(FaultyImage):
    """Hangs or fails once remaining_size bytes are written."""

    remaining_size = float("inf")

    def write_image(self, offset, data):
        self.remaining_size -= len(data)
        if self.remaining_size < 0 and not has_fault_ended.is_set():
            if IS_CONTROL:
                raise OSError(errno.EIO, "failed drive")
            has_fault_ended.wait()
        super().write_image(offset, data)


def run_test():
    with open_cluster(4, 1, 4, 1) as (cluster, create_volume):
        volumes = [create_volume(cluster.get_drive_path(index, 0), image_class=HangingImage) for index in (2, 3)]
        cluster.start_service()
        time.sleep(2)
        try:
            for volume in volumes:
                volume.faulty_image.remaining_size = WRITABLE_SIZE
            start_time = time.monotonic()
            timer = threading.Timer(30, lambda: print_log("after 30 s:", describe_disk(cluster, 0, volumes[0].path)[:120]))
            timer.daemon = True
            timer.start()
            response = cluster.send_request(0, "PUT", "/data/object", body=bytes(BODY_SIZE), timeout_seconds=TIMEOUT_SECONDS)
            elapsed_seconds = time.monotonic() - start_time
            timer.cancel()
            print_log(f"status={response.status} after {elapsed_seconds:.0f} s", response.body[:150])
            assert response.status != 200
            return int(elapsed_seconds > 70)
        finally:
            has_fault_ended.set()


exit_with_result(run_test)
