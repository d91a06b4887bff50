"""Of a concurrent abort and completion of an open upload, one must succeed.

--control sends the two requests one after the other.
"""

import collections
import re

from harness.installed_cluster import Cluster, map_parallel, run_scenario

RACE_COUNT = 300


def run_race(cluster, path, is_control):
    """Return the statuses of the abort, the completion and a later GET."""
    created = cluster.send_request(0, "POST", path, {"uploads": ""})
    query = {"uploadId": re.search(rb"<UploadId>(\w+)", created.body)[1]}
    etag = cluster.send_request(0, "PUT", path, {**query, "partNumber": 1}, body=b"content").headers["ETag"]
    part_element = f"<Part><PartNumber>1</PartNumber><ETag>{etag}</ETag></Part>"
    document = f"<CompleteMultipartUpload>{part_element}</CompleteMultipartUpload>".encode()
    requests = [(1, "DELETE", path, query), (2, "POST", path, query, None, document)]
    statuses = map_parallel(lambda request: cluster.send_request(*request).status, requests, 1 if is_control else 2)
    return (*statuses, cluster.send_request(0, "GET", path).status)


def check_races(is_control):
    with Cluster(node_count=4, disk_count=1, set_size=4, parity=1) as cluster:
        cluster.start_service()
        outcomes = map_parallel(lambda index: run_race(cluster, f"/data/key{index}", is_control), range(RACE_COUNT))
    print(f"(abort, completion, GET): {dict(collections.Counter(outcomes))}")
    return (404, 404, 404) in outcomes


run_scenario(check_races)
