"""A scrub skips the shard files of an object that is overwritten or deleted in a versioned bucket while the scrub runs.

One shard has one flipped byte. The operator follows docs/operator/replace-a-drive.md: scrub, wait, replace one drive.
maintenance.scrub_bytes_per_second stands for the duration of a scrub of a real drive.
--control deletes the keys before the scrub instead of during it.
"""

import os
import sys
import time

from harness.shard_drives import create_versioned_bucket, flip_byte, get_status_line, list_shard_files, replace_drive, send_request, wait_until_healthy
from harness.single_set_cluster import IS_CONTROL, map_parallel, open_cluster, require_condition, wait_until

with open_cluster("--maintenance-scrub-bytes-per-second=2MiB") as cluster:
    cluster.start_service()
    # The order of a bucket and its hidden bucket of versions depends on the random bucket id.
    buckets = [f"versioned{number}" for number in range(8)]
    map_parallel(lambda name: create_versioned_bucket(cluster, name), buckets)
    paths = [f"/{bucket}/filler{number}" for bucket in buckets for number in range(600)]
    require_condition(set(map_parallel(lambda path: send_request(cluster, 0, "PUT", path, b"x").status, paths)) == {200}, "a PUT failed")
    versions = {}
    for bucket in buckets:
        earlier_files, content = list_shard_files(cluster, 0), os.urandom(1 << 20)
        response = send_request(cluster, 0, "PUT", f"/{bucket}/result.bam", content)
        require_condition(response.status == 200, "a PUT failed")
        versions[bucket] = (response.headers["x-amz-version-id"], content)
        wait_until_healthy(cluster)
        for path in list_shard_files(cluster, 0) - earlier_files:
            flip_byte(path, 1000)

    def delete_keys():
        for bucket in buckets:
            require_condition(send_request(cluster, 0, "DELETE", f"/{bucket}/result.bam").status == 204, "a DELETE failed")

    if IS_CONTROL:
        delete_keys()
    require_condition(cluster.run_command("disk", "scrub").returncode == 0, "disk scrub failed")
    time.sleep(9)
    require_condition("scrub has verified" in cluster.run_command("status").stdout, "the scrub has ended too early")
    if not IS_CONTROL:
        delete_keys()
    require_condition(wait_until(lambda: "scrub has verified" not in cluster.run_command("status").stdout, 120), "the scrub did not end")
    wait_until_healthy(cluster)
    print("after the scrub:", get_status_line(cluster), "| damaged shards found:", cluster.read_log(0).count("payload is damaged"), "of", len(buckets))

    replace_drive(cluster, 1)
    lost = []
    for bucket, (version_id, content) in versions.items():
        response = send_request(cluster, 2, "GET", f"/{bucket}/result.bam", query={"versionId": version_id})
        if response.status != 200 or response.body != content:
            lost.append((bucket, response.status))
    print(f"{'BUG' if lost else 'OK'}: after a complete scrub and the replacement of one drive, {len(lost)} of {len(buckets)} versions are unreadable {lost}")
    sys.exit(1 if lost else 0)
