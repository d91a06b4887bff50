"""In an unversioned bucket, a copy onto itself with ?versionId=null undoes a concurrent PUT, which is then lost.

Each key has "old". One client copies it onto itself to replace its metadata, while another writes "new".
Whichever comes first, the key must have "new" once both are acknowledged. There is no fault.
--control names the source without versionId.
"""

import collections
import random
import time

from harness.growth_cluster import Cluster, map_parallel
from harness.versioned_buckets import IS_CONTROL, exit_with_result

KEY_COUNT, OLD_BODY = 60, b"old" * 1_000_000


def run_test():
    with Cluster(4, 1, 4, 1) as cluster:
        cluster.start_service()
        outcomes = collections.Counter()
        for number in range(KEY_COUNT):
            path = f"/data/key{number}"
            assert cluster.send_request(0, "PUT", path, body=OLD_BODY).status == 200
            headers = {"x-amz-copy-source": path + ("" if IS_CONTROL else "?versionId=null"), "x-amz-metadata-directive": "REPLACE"}

            def copy_object():
                return cluster.send_request(1, "PUT", path, headers=headers).status

            def put_object():
                time.sleep(random.uniform(0, 0.01))
                return cluster.send_request(2, "PUT", path, body=b"new").status

            statuses = map_parallel(lambda operation: operation(), [copy_object, put_object])
            outcomes[(*statuses, cluster.send_request(3, "GET", path).body[:3].decode())] += 1
            cluster.send_request(0, "DELETE", path)
        print("(status of the copy, status of the PUT, content):", dict(outcomes))
        lost_count = sum(count for (_, put_status, content), count in outcomes.items() if put_status == 200 and content == "old")
        if lost_count:
            return 1, f"BUG: {lost_count} of {KEY_COUNT} acknowledged PUTs were undone by a copy of their key onto itself"
        return 0, "the promise held: no copy undid a PUT"


exit_with_result(run_test)
