#!/usr/bin/env python3
"""After a finished growth from 4 to 5 nodes, the drive of node 2 hangs for good, and a new one is mounted in its place.

The hang is a FUSE mount that never answers. --control makes the old drive fail with errors instead.
"""

import ctypes
import os
import sys
import time

from harness.growth_cluster import Cluster, exit_with_result, print_log

MNT_DETACH, HUNG_INDEX = 2, 2
libc = ctypes.CDLL(None, use_errno=True)


def run_test():
    with Cluster(4, 1, 4, 1) as cluster, open("/dev/fuse", "r+b", buffering=0) as device:
        cluster.start_service()
        cluster.put_objects(1, [f"key{number:03}" for number in range(40)], 1000)
        cluster.change_nodes("add", cluster.append_nodes(1, 1))
        assert cluster.wait_until_ready()
        path = bytes(cluster.get_drive_path(HUNG_INDEX, 0))
        options = f"fd={device.fileno()},rootmode=40000,user_id=0,group_id=0"
        assert libc.mount(b"failed-drive", path, b"fuse", 0, options.encode()) == 0, os.strerror(ctypes.get_errno())
        if "--control" in sys.argv:
            device.close()
        time.sleep(30)
        assert libc.umount2(path, MNT_DETACH) == 0 and libc.mount(b"new-drive", path, b"tmpfs", 0, b"size=1g,mode=700") == 0
        try:
            is_ready = cluster.wait_until_ready(timeout_seconds=60)
            print_log(f"{is_ready=}", os.listdir(path), cluster.run_command("status", index=1)[1])
            if not is_ready:
                device.close()
                print_log("is_ready once the old calls have returned:", cluster.wait_until_ready(timeout_seconds=20))
        finally:
            libc.umount2(path, MNT_DETACH)
        return int(not is_ready)


exit_with_result(run_test)
