"""A timed-out DELETE ?versionId=null destroys an object that was written afterwards, once versioning has been enabled.

1. In an unversioned bucket, a client deletes a key with versionId=null, as tools that empty a bucket do. HAProxy, with its
   defaults, forwards the request to a paused node. docs/design/write-order.md supports that route for timeouts of 500 ms or more.
2. The client times out, closes the connection, and repeats the request on another node.
3. It writes the key again, and enables versioning.
4. The node resumes. The new object must stay.
--control leaves step 3's enabling out.
"""

import signal
import time

from harness.growth_cluster import Cluster
from harness.versioned_buckets import IS_CONTROL, enable_versioning, exit_with_result, list_versions, start_load_balancer

PAUSED_INDEX, KEYS = 3, [f"result{number}" for number in range(5)]


def run_test():
    with Cluster(4, 1, 4, 1) as cluster:
        cluster.start_service()
        balancer_index = start_load_balancer(cluster, PAUSED_INDEX)
        for key in KEYS:
            assert cluster.send_request(balancer_index, "PUT", f"/data/{key}", body=b"old").status == 200
        cluster.processes[PAUSED_INDEX].send_signal(signal.SIGSTOP)
        for key in KEYS:
            assert cluster.send_request(balancer_index, "DELETE", f"/data/{key}", {"versionId": "null"}, timeout_seconds=1).status == 0
            assert cluster.send_request(0, "DELETE", f"/data/{key}", {"versionId": "null"}).status == 204
            assert cluster.send_request(0, "PUT", f"/data/{key}", body=b"new").status == 200
        if not IS_CONTROL:
            enable_versioning(cluster)
        assert len(list_versions(cluster)) == len(KEYS)
        cluster.processes[PAUSED_INDEX].send_signal(signal.SIGCONT)
        time.sleep(6)
        responses = [cluster.send_request(0, "GET", f"/data/{key}") for key in KEYS]
        print("GET:", [response.status for response in responses], "version count:", len(list_versions(cluster)))
        lost_count = sum(response.status == 404 for response in responses)
        if lost_count:
            return 1, f"BUG: {lost_count} of {len(KEYS)} acknowledged objects were destroyed by deletes that had timed out before their PUT began"
        assert all(response.body == b"new" for response in responses), responses
        return 0, "the promise held: every later object exists"


exit_with_result(run_test)
