"""The two drives of a node were served at each other's paths. In one stop, the operator replaces one and gives the other its first path again.

That intact drive is mounted late, and must be accepted. With --control the drives are never swapped.
"""

import time

from harness.growth_cluster import exit_with_result, print_log
from harness.volumes import IS_CONTROL, open_cluster


def swap_volumes(first, second):
    for volume in (first, second):
        volume.unmount_volume()
    first.path, second.path = second.path, first.path
    for volume in (first, second):
        volume.mount_volume()


def run_test():
    with open_cluster(4, 2, 4, 1) as (cluster, create_volume):
        first, second = [create_volume(cluster.get_drive_path(0, drive), size="512M") for drive in range(2)]
        if not IS_CONTROL:
            swap_volumes(first, second)
        cluster.start_service()
        cluster.put_objects(3, [f"key{number}" for number in range(20)], 1000)
        cluster.kill_nodes(0, signal_number=15)
        if not IS_CONTROL:
            swap_volumes(first, second)
        cluster.empty_drive(0, int(first.path.name[-1]))
        second.unmount_volume()
        cluster.start_nodes(0)
        time.sleep(6)
        second.mount_volume()
        is_ready = cluster.wait_until_ready([0], 20)
        print_log(f"{is_ready=}", cluster.send_request(0, "GET", "/-/ready").body.decode())
        cluster.kill_nodes(0, signal_number=15)
        cluster.start_nodes(0)
        print_log("ready after another restart:", cluster.wait_until_ready([0], 10))
        return int(not is_ready)


exit_with_result(run_test)
