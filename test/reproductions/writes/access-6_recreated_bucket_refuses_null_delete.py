"""After a versioned bucket is deleted and created again without versioning, other nodes refuse DELETE ?versionId=null with 403.

--control leaves the first bucket unversioned.
"""

import time

from harness.access_requests import VERSIONING_DOCUMENT, require_status, run_reproduction
from harness.isolated_cluster import IS_CONTROL, Cluster
from harness.proxies import run_key_command


def main():
    with Cluster() as cluster:
        first_node, second_node = cluster.endpoints[:2]
        job_key = run_key_command(cluster, "add", "--read-write", "results")
        require_status(cluster.send_request(first_node, "PUT", "/results"))
        if not IS_CONTROL:
            require_status(cluster.send_request(first_node, "PUT", "/results", {"versioning": ""}, body=VERSIONING_DOCUMENT))
        require_status(cluster.send_request(second_node, "GET", "/results/object"), 404)
        require_status(cluster.send_request(first_node, "DELETE", "/results"), 204)
        cluster.put_objects("results", ["object"])
        assert b"Enabled" not in require_status(cluster.send_request(second_node, "GET", "/results", {"versioning": ""})).body
        statuses = []
        for _ in range(4):
            time.sleep(5)
            statuses.append(cluster.send_request(second_node, "DELETE", "/results/object", {"versionId": "null"}, key=job_key).status)
        return statuses != [204] * 4, f"a --read-write key's deletes of version null in the unversioned bucket got {statuses} over 20 s"


run_reproduction(main)
