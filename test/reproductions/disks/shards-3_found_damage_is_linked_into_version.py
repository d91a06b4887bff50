"""A read finds a corrupt shard, and the key is deleted in a versioned bucket right afterwards. The shard is never rebuilt.

--control waits for 15 s between the read and the delete.
"""

import os
import re
import sys
import time
import urllib.request

from harness.shard_drives import create_versioned_bucket, flip_byte, get_status_line, list_shard_files, replace_drive, send_request, wait_until_healthy
from harness.single_set_cluster import IS_CONTROL, open_cluster, require_condition

CONTENT = os.urandom(1 << 20) * 250 + os.urandom(4096)

with open_cluster() as cluster:
    cluster.start_service()
    create_versioned_bucket(cluster, "versioned")
    response = send_request(cluster, 1, "PUT", "/versioned/result.bam", CONTENT)
    require_condition(response.status == 200, "the PUT failed")
    version_id = response.headers["x-amz-version-id"]
    wait_until_healthy(cluster)
    time.sleep(3)
    # The first disk has the first block of each stripe. One byte of its last block is flipped.
    disk_index = next(index for index, disk in enumerate(cluster.get_disks()) if disk["index"] == 0)
    path = max(list_shard_files(cluster, disk_index), key=lambda path: (path.stat().st_size, path.stat().st_mtime))
    flip_byte(path, -20)

    response = send_request(cluster, 1, "GET", "/versioned/result.bam", headers={"range": "bytes=-3000000"})
    require_condition(response.status == 206 and response.body == CONTENT[-3000000:], "the read failed")
    if IS_CONTROL:
        time.sleep(15)
    require_condition(send_request(cluster, 1, "DELETE", "/versioned/result.bam").status == 204, "the DELETE failed")
    metrics = urllib.request.urlopen(cluster.nodes[1]["metrics_url"]).read().decode()
    found = re.findall(r"^shardwalk_object_damaged\w* (\d+)", metrics, re.MULTILINE)
    require_condition(found and int(found[0]) > 0, f"the read did not find the damage: {found}")
    time.sleep(30)
    wait_until_healthy(cluster)
    print("30 s after the read:", get_status_line(cluster), "| rebuilds of the shard:", cluster.read_log(disk_index).count("payload is damaged"))

    replace_drive(cluster, (disk_index + 2) % 4)
    response = send_request(cluster, 1, "GET", "/versioned/result.bam", query={"versionId": version_id})
    is_lost = response.status != 200 or response.body != CONTENT
    print(f"{'BUG' if is_lost else 'OK'}: after the replacement of one drive, the GET of the version gives {response.status} {response.body[:80] if is_lost else ''}")
    sys.exit(1 if is_lost else 0)
