"""A replaced drive never heals, because it stores each promoted version twice where the other drives store it once.

Four equal drives (3+1) are 55% full. Keys of a versioned bucket are deleted, and restored by the removal of their markers.
Then one drive is replaced. --control does not delete the keys.
"""

import os
import shutil
import sys
import time

from harness.shard_drives import create_versioned_bucket, mount_small_drive, replace_drive, send_request, wait_until_healthy
from harness.single_set_cluster import IS_CONTROL, open_cluster, require_condition, wait_until

CONTENT, OBJECT_COUNT = os.urandom(3 << 20), 135


def get_used_percentages(cluster):
    return [round(100 * usage.used / usage.total) for usage in map(shutil.disk_usage, cluster.disk_paths)]


with open_cluster() as cluster:
    for index in range(4):
        mount_small_drive(cluster, index, "256m")
    cluster.start_service()
    create_versioned_bucket(cluster, "versioned")
    for number in range(OBJECT_COUNT):
        path = f"/versioned/key{number}"
        require_condition(send_request(cluster, 1, "PUT", path, CONTENT).status == 200, "a PUT failed")
        if not IS_CONTROL:
            response = send_request(cluster, 1, "DELETE", path)
            require_condition(response.status == 204, "a DELETE failed")
            response = send_request(cluster, 1, "DELETE", path, query={"versionId": response.headers["x-amz-version-id"]})
            require_condition(response.status == 204, "the removal of a marker failed")
    time.sleep(25)
    wait_until_healthy(cluster)
    print("used before the replacement, in percent:", get_used_percentages(cluster))
    require_condition(max(get_used_percentages(cluster)) < 70, "re-encoded objects have filled the drives")
    replace_drive(cluster, 0)
    is_healed = wait_until(cluster.is_ready, 45)
    print(cluster.run_command("status").stdout.replace(str(cluster.directory), ""))
    print(f"{'OK: the new drive has healed' if is_healed else 'BUG: the new drive does not heal'}; used, in percent: {get_used_percentages(cluster)}")
    sys.exit(0 if is_healed else 1)
