"""A node keeps refusing DELETE ?versionId=null in an unversioned bucket, because an earlier bucket of that name was versioned.

--control leaves the earlier bucket unversioned.
"""

import json
import time

from harness.growth_cluster import Cluster
from harness.versioned_buckets import IS_CONTROL, enable_versioning, exit_with_result


def run_test():
    with Cluster(4, 1, 4, 1) as cluster:
        cluster.start_service()
        if not IS_CONTROL:
            enable_versioning(cluster)
        assert cluster.send_request(1, "GET", "/data/key").status == 404
        assert cluster.send_request(0, "DELETE", "/data").status == 204
        assert cluster.send_request(0, "PUT", "/data").status == 200
        assert cluster.send_request(0, "PUT", "/data/key", body=b"content").status == 200
        description = json.loads(cluster.run_command("key", "add", "--read-write", "data", "--json")[1])
        access_key, statuses = (description["access_key"], description["secret_key"]), []
        for _ in range(3):
            time.sleep(2)
            statuses.append(cluster.send_request(1, "DELETE", "/data/key", {"versionId": "null"}, key=access_key).status)
        if 403 in statuses:
            return 1, f"BUG: a --read-write key got {statuses} for an ordinary delete in an unversioned bucket"
        assert set(statuses) == {204}, statuses
        return 0, "the promise held: the delete got 204"


exit_with_result(run_test)
