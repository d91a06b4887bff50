"""One full disk makes the other disks of its set fill with orphans, until every PUT gets 507.

One of four drives (3+1) is full. Clients PUT and DELETE objects of 400 KB, of which at most 12 exist at a time.
The intervals are a tenth of their defaults, so that orphans are cleaned up ten times as fast. --control has no full drive.
"""

import collections
import os
import shutil
import sys
import threading
import time

from harness.shard_drives import mount_small_drive, send_request
from harness.single_set_cluster import IS_CONTROL, open_cluster, require_condition, wait_until

CONTENT, KEY_PREFIX = os.urandom(400_000), "/data/" + "run/sample/lane/" * 6
FLAGS = [] if "--default-intervals" in sys.argv else ["--maintenance-orphan-interval=6s", "--maintenance-purge-interval=6s"]

with open_cluster(*FLAGS) as cluster:
    for index in range(4):
        mount_small_drive(cluster, index, "128m" if index == 0 and not IS_CONTROL else "640m")
    cluster.start_service()
    filler = os.urandom(3 << 20)
    for number in range(115):
        require_condition(send_request(cluster, 1, "PUT", f"/data/filler{number}", filler).status == 200, "a PUT failed")
    statuses, is_running = collections.Counter(), True

    def write_and_delete(index):
        paths = [f"{KEY_PREFIX}{index}-{number}" for number in range(3)]
        while is_running:
            for method, body in (("PUT", CONTENT), ("DELETE", b"")):
                for path in paths:
                    statuses[send_request(cluster, index, method, path, body).status] += 1
            time.sleep(0.05)

    def get_used_mebibytes():
        return [shutil.disk_usage(path).used >> 20 for path in cluster.disk_paths]

    initial_use, start_time = get_used_mebibytes(), time.monotonic()
    writers = [threading.Thread(target=write_and_delete, args=(index,), daemon=True) for index in range(4)]
    for writer in writers:
        writer.start()
    wait_until(lambda: statuses[507] >= 100, 130)
    is_running, elapsed_seconds = False, time.monotonic() - start_time
    for writer in writers:
        writer.join()
    time.sleep(30)
    final_use = get_used_mebibytes()
    print(f"after {elapsed_seconds:.0f} s: statuses {dict(statuses)}")
    is_broken = statuses[507] > 0 or max(final_use[1:]) > max(initial_use[1:]) + 150
    print(f"{'BUG' if is_broken else 'OK'}: {statuses[507]} PUTs got 507; MiB in use before the churn {initial_use}, and 30 s after its last DELETE {final_use}")
    sys.exit(1 if is_broken else 0)
