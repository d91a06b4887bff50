#!/usr/bin/env python3
"""The two drives of a node are served at each other's paths. While the node is stopped, one is replaced, and the other is mounted late.

The intact drive must be accepted once it is mounted. With --control the drives are never swapped.
"""

import time

from harness.growth_cluster import exit_with_result, print_log
from harness.volumes import IS_CONTROL, describe_disk, open_cluster


def run_test():
    with open_cluster(4, 2, 4, 1) as (cluster, create_volume):
        first, second = [create_volume(cluster.get_drive_path(0, drive), size="512M") for drive in range(2)]
        if not IS_CONTROL:
            first.unmount_volume()
            second.unmount_volume()
            first.path, second.path = second.path, first.path
            first.mount_volume()
            second.mount_volume()
        cluster.start_service()
        cluster.put_objects(3, [f"key{number}" for number in range(20)], 1000)
        cluster.kill_nodes(0, signal_number=15)
        cluster.empty_drive(0, int(first.path.name[-1]))
        second.unmount_volume()
        cluster.start_nodes(0)
        time.sleep(6)
        second.mount_volume()
        is_ready = cluster.wait_until_ready([0], 20)
        print_log(f"{is_ready=}, the intact drive:", describe_disk(cluster, 3, second.path))
        return int(not is_ready)


exit_with_result(run_test)
