"""A timed-out PUT or DELETE replaces the result of a later, acknowledged DELETE by version id.

Each key has v1 and v2. HAProxy, with its defaults, forwards a write to a paused node, and the client times out after 1 s.
The client then rolls the key back by removing v2 on another node, and reads v1. The node resumes. v1 must stay current.
--control rolls back by copying v1 onto the key instead.
"""

import signal
import time

from harness.growth_cluster import Cluster
from harness.versioned_buckets import IS_CONTROL, enable_versioning, exit_with_result, start_load_balancer

PAUSED_INDEX = 3


def run_test():
    with Cluster(4, 1, 4, 1) as cluster:
        cluster.start_service()
        enable_versioning(cluster)
        balancer_index, abandoned_bodies, version_ids = start_load_balancer(cluster, PAUSED_INDEX), {"PUT": b"abandoned", "DELETE": b""}, {}
        for method in abandoned_bodies:
            version_ids[method] = [cluster.send_request(0, "PUT", f"/data/{method}", body=body).headers["x-amz-version-id"] for body in (b"v1", b"v2")]
        assert cluster.send_request(balancer_index, "GET", "/data/PUT").body == b"v2"
        time.sleep(2)
        cluster.processes[PAUSED_INDEX].send_signal(signal.SIGSTOP)
        for method, body in abandoned_bodies.items():
            path, (first_id, second_id) = f"/data/{method}", version_ids[method]
            assert cluster.send_request(balancer_index, method, path, body=body, timeout_seconds=1).status == 0
            if IS_CONTROL:
                assert cluster.send_request(0, "PUT", path, headers={"x-amz-copy-source": f"{path}?versionId={first_id}"}).status == 200
            else:
                assert cluster.send_request(0, "DELETE", path, {"versionId": second_id}).status == 204
            assert cluster.send_request(0, "GET", path).body == b"v1"
        cluster.processes[PAUSED_INDEX].send_signal(signal.SIGCONT)
        time.sleep(6)
        responses = {method: cluster.send_request(0, "GET", f"/data/{method}") for method in abandoned_bodies}
        assert all(response.status in (200, 404) for response in responses.values()), responses
        replaced = {method: response.body if response.status == 200 else 404 for method, response in responses.items() if response.body != b"v1"}
        if replaced:
            return 1, f"BUG: timed-out requests replaced the later rollback to v1; GET by abandoned method: {replaced}"
        return 0, "the promise held: v1 is current"


exit_with_result(run_test)
