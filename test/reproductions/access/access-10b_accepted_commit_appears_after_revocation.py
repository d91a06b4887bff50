"""A PUT that one disk has accepted before its key's revocation becomes visible long afterwards. No deadline in the commit prevents that.

The gateway dies when its commit has reached only node 3, which is then partitioned. --control ends the partition before the revocation.
"""

import json
import time

from harness.growth_cluster import wait_until
from harness.interrupted_requests import FIRST_GATEWAY, create_cluster, interrupt_requests, set_links
from harness.versioned_buckets import IS_CONTROL, exit_with_result

# The documented limit is 5 s.
WAIT_SECONDS = 15


def run_test() -> tuple[int, str]:
    with create_cluster() as cluster:
        cluster.start_service()
        added = json.loads(cluster.run_command("key", "add", "--read-write", "data", "--json")[1])
        job_key = (added["access_key"], added["secret_key"])
        requests = [(count, "PUT", f"/data/{count}-{copy}", None) for count in range(1, 4) for copy in range(4)]
        time.sleep(2)
        assert cluster.send_request(FIRST_GATEWAY, "PUT", "/data/first", key=job_key).status == 200
        interrupt_requests(cluster, FIRST_GATEWAY, requests, 3, key=job_key)
        set_links(cluster, range(6) if IS_CONTROL else (0, 1, 2))
        assert wait_until(lambda: cluster.send_request(0, "POST", "/-/admin/keys/revoke", {"id": job_key[0]}).status == 200, 30)
        time.sleep(WAIT_SECONDS)
        absent_paths = [request[2] for request in requests if cluster.send_request(0, "HEAD", request[2]).status == 404]
        set_links(cluster, range(6))
        assert cluster.wait_until_ready()
        time.sleep(8)
        late_paths = [path for path in absent_paths if cluster.send_request(0, "HEAD", path).status == 200]
        return int(bool(late_paths)), f"{len(late_paths)} objects appeared over {WAIT_SECONDS} s after their key's revocation: {late_paths}"


exit_with_result(run_test)
