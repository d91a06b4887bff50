"""Multipart uploads drive a full disk to zero free bytes. It stops voting, so the failure of one other node stops the set.

One of four drives (3+1) is smaller than the others. Clients go on writing after it is full, which the manual allows.
--control writes the same objects with single PUTs. --versioned overwrites keys of a versioned bucket with single PUTs.
"""

import os
import shutil
import sys
import time

from harness.shard_drives import create_versioned_bucket, mount_small_drive, send_request, upload_parts
from harness.single_set_cluster import IS_CONTROL, open_cluster, require_condition

CONTENT = os.urandom(8 << 20)

with open_cluster() as cluster:
    mount_small_drive(cluster, 0, "256m")
    cluster.start_service()
    create_versioned_bucket(cluster, "versioned")
    paths = []

    def write_object():
        if "--versioned" in sys.argv:
            paths.append(f"/versioned/key{len(paths) // 2}")
        else:
            paths.append(f"/data/key{len(paths)}")
        if IS_CONTROL or "--versioned" in sys.argv:
            response = send_request(cluster, 1, "PUT", paths[-1], CONTENT)
        else:
            response = upload_parts(cluster, 1, paths[-1], [CONTENT[: 5 << 20], CONTENT[5 << 20 :]])
        require_condition(response.status == 200, f"a write failed: {response}")

    for _ in range(120):
        write_object()
    deadline = time.monotonic() + 75
    while time.monotonic() < deadline:
        # Small writes go on, 100 a second at most.
        paths.append(f"/data/small{len(paths)}{'x' * 100}")
        require_condition(send_request(cluster, 1, "PUT", paths[-1], b"x").status == 200, "a small PUT failed")
        time.sleep(0.01)
    free_bytes = shutil.disk_usage(cluster.disk_paths[0]).free
    print(cluster.run_command("status").stdout.replace(str(cluster.directory), ""))
    cluster.stop_nodes(3, signal_number=9)
    time.sleep(3)
    statuses = [send_request(cluster, 1, "GET", paths[0]).status, send_request(cluster, 1, "GET", "/data", query={"list-type": "2"}).status]
    # The reserve is 64 MiB. A rebuild of shards that the disk lacked must leave a quarter of it.
    is_broken = free_bytes < 8 << 20 or statuses != [200, 200]
    print(f"{'BUG' if is_broken else 'OK'}: the full drive has {free_bytes} free bytes; with one other node down, GET and listing answer {statuses}")
    sys.exit(1 if is_broken else 0)
