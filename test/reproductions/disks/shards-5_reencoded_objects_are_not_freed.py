"""While one node is down, versions over 512 KiB that are removed by id keep their shard files until that node is retired.

Each key has one version from before the outage. It is deleted, and then its version and its marker are removed.
--multipart completes and deletes uploads from before the outage, in an unversioned bucket.
--control removes the version by id without the DELETE before it.
"""

import os
import re
import sys

from harness.shard_drives import create_versioned_bucket, list_shard_files, send_request, wait_until_healthy
from harness.single_set_cluster import IS_CONTROL, open_cluster, require_condition, wait_until

CONTENT, OBJECT_COUNT = os.urandom(3 << 20), 20


def remove_versions(cluster):
    create_versioned_bucket(cluster, "versioned")
    paths = [f"/versioned/key{number}" for number in range(OBJECT_COUNT)]
    version_ids = [send_request(cluster, 1, "PUT", path, CONTENT).headers["x-amz-version-id"] for path in paths]
    wait_until_healthy(cluster)
    cluster.stop_nodes(0)
    for path, version_id in zip(paths, version_ids):
        removed_ids = [version_id]
        if not IS_CONTROL:
            response = send_request(cluster, 1, "DELETE", path)
            require_condition(response.status == 204, "a DELETE failed")
            removed_ids.append(response.headers["x-amz-version-id"])
        for removed_id in removed_ids:
            require_condition(send_request(cluster, 1, "DELETE", path, query={"versionId": removed_id}).status == 204, "a removal failed")
    listing = send_request(cluster, 1, "GET", "/versioned", query={"versions": ""})
    require_condition(listing.status == 200 and b"<Key>" not in listing.body, "the bucket is not empty")


def complete_and_delete_uploads(cluster):
    uploads = []
    for number in range(OBJECT_COUNT):
        path = f"/data/key{number}"
        upload_id = re.search(rb"<UploadId>(.*?)<", send_request(cluster, 1, "POST", path, query={"uploads": ""}).body)[1].decode()
        uploads.append((path, upload_id, send_request(cluster, 1, "PUT", path, CONTENT, {"uploadId": upload_id, "partNumber": 1}).headers["etag"]))
    wait_until_healthy(cluster)
    cluster.stop_nodes(0)
    for path, upload_id, etag in uploads:
        document = f"<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>{etag}</ETag></Part></CompleteMultipartUpload>"
        require_condition(send_request(cluster, 1, "POST", path, document.encode(), {"uploadId": upload_id}).status == 200, "a completion failed")
        require_condition(send_request(cluster, 1, "DELETE", path).status == 204, "a DELETE failed")


with open_cluster() as cluster:
    cluster.start_service()
    (complete_and_delete_uploads if "--multipart" in sys.argv and not IS_CONTROL else remove_versions)(cluster)
    is_freed = wait_until(lambda: not any(list_shard_files(cluster, index) for index in (1, 2, 3)), 150)
    file_counts = [len(list_shard_files(cluster, index)) for index in (1, 2, 3)]
    print("OK: all shard files are freed" if is_freed else f"BUG: 150 s after the removal of all {OBJECT_COUNT} objects, the running disks have {file_counts} shard files")
    sys.exit(0 if is_freed else 1)
