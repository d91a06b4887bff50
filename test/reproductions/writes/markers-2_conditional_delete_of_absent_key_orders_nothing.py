"""A timed-out PUT creates its key after a later conditional DELETE got 204.

HAProxy, with its defaults, forwards a PUT with "If-None-Match: *" to a paused node, and the client times out after 1 s.
The client cleans up with "DELETE If-Match: <its ETag>" on another node, and gets 204. The node resumes. The key must stay absent.
--control cleans up with an unconditional DELETE.
"""

import hashlib
import signal
import time

from harness.growth_cluster import Cluster, map_parallel
from harness.versioned_buckets import IS_CONTROL, exit_with_result, start_load_balancer

PAUSED_INDEX, KEY_COUNT, BODY = 3, 10, b"owner=job-1"


def run_test():
    with Cluster(4, 1, 4, 1) as cluster:
        cluster.start_service()
        balancer_index, paths = start_load_balancer(cluster, PAUSED_INDEX), [f"/data/lock{number}" for number in range(KEY_COUNT)]
        assert cluster.send_request(balancer_index, "PUT", "/data/other", body=BODY).status == 200
        time.sleep(3)
        cluster.processes[PAUSED_INDEX].send_signal(signal.SIGSTOP)

        def abandon_and_delete(path):
            assert cluster.send_request(balancer_index, "PUT", path, headers={"if-none-match": "*"}, body=BODY, timeout_seconds=1).status == 0
            return cluster.send_request(0, "DELETE", path, headers={} if IS_CONTROL else {"if-match": f'"{hashlib.md5(BODY).hexdigest()}"'}).status

        statuses = map_parallel(abandon_and_delete, paths, KEY_COUNT)
        cluster.processes[PAUSED_INDEX].send_signal(signal.SIGCONT)
        time.sleep(6)
        final_statuses = [cluster.send_request(0, "GET", path).status for path in paths]
        assert set(statuses) <= {204, 404} and set(final_statuses) <= {200, 404}, (statuses, final_statuses)
        created_count = sum(pair == (204, 200) for pair in zip(statuses, final_statuses))
        return int(created_count > 0), f"{created_count} of {KEY_COUNT} timed-out PUTs have taken effect after a later DELETE got 204"


exit_with_result(run_test)
