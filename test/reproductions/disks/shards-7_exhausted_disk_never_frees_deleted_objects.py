"""An exhausted disk never frees the shard files of objects whose deletion it has copied, and never votes again.

One of four drives (3+1) holds 150 MiB of shard files, and another program takes its remaining space. While its node is stopped,
clients delete all large objects, and then write 40,000 small ones. --lost-index also damages the disk's index.
--control writes the small objects first, under lower keys, so that the catch-up runs out of space before it reaches the deletes.
"""

import contextlib
import os
import sys

from harness.shard_drives import list_shard_files, mount_small_drive, send_request, wait_until_healthy
from harness.single_set_cluster import IS_CONTROL, map_parallel, open_cluster, require_condition, wait_until

CONTENT, LARGE_COUNT, SMALL_COUNT = os.urandom(3 << 20), 150, 40_000

with open_cluster() as cluster:
    mount_small_drive(cluster, 0, "256m")
    cluster.start_service()

    def send_requests(method, prefix, count, body=b""):
        statuses = map_parallel(lambda number: send_request(cluster, 1, method, f"/data/{prefix}{number}", body).status, range(count))
        require_condition(set(statuses) <= {200, 204}, f"a {method} failed: {set(statuses)}")

    send_requests("PUT", "large", LARGE_COUNT, CONTENT)
    wait_until_healthy(cluster)
    cluster.stop_nodes(0)
    with contextlib.suppress(OSError), open(cluster.disk_paths[0] / "filler", "wb", buffering=0) as file:
        while True:
            file.write(bytes(1 << 16))
    if "--lost-index" in sys.argv and not IS_CONTROL:
        for path in (cluster.disk_paths[0] / "shardwalk-index").glob("MANIFEST-*"):
            path.write_bytes(bytes(path.stat().st_size))
    if IS_CONTROL:
        send_requests("PUT", "day/sample/lane/" * 6, SMALL_COUNT, b"x")
    send_requests("DELETE", "large", LARGE_COUNT)
    if not IS_CONTROL:
        send_requests("PUT", "run/sample/lane/" * 6, SMALL_COUNT, b"x")
    cluster.start_nodes(0)
    is_healed = wait_until(lambda: send_request(cluster, 0, "GET", "/-/ready").status == 200, 100)
    print(cluster.run_command("status").stdout.replace(str(cluster.directory), ""))
    file_counts = [len(list_shard_files(cluster, index)) for index in range(4)]
    print(f"{'OK: healed' if is_healed else 'BUG: not healed after 100 s'}; shard files of each disk: {file_counts}")
    sys.exit(0 if is_healed else 1)
