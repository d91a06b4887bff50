"""A PUT or DELETE that failed before versioning was enabled destroys the version "null" afterwards, and leaves no history.

The gateway dies when its commit has reached only node 3, which is then partitioned. Versioning is enabled, and a client lists
and reads the version "null". Node 3 returns. That content must stay readable as some version. --control omits the failed writes.
"""

import time

from harness.growth_cluster import map_parallel, wait_until
from harness.interrupted_requests import FIRST_GATEWAY, create_cluster, interrupt_requests, set_links
from harness.versioned_buckets import IS_CONTROL, enable_versioning, exit_with_result, list_versions

ROUND_COUNTS, COPY_COUNT = range(1, 4), 4


def run_test():
    with create_cluster() as cluster:
        cluster.start_service()
        requests = [(count, method, f"/data/{method}-{count}-{copy}", None) for method in ("PUT", "DELETE") for count in ROUND_COUNTS for copy in range(COPY_COUNT)]
        paths = [request[2] for request in requests]
        assert set(map_parallel(lambda path: cluster.send_request(FIRST_GATEWAY, "PUT", path, body=b"original").status, paths)) == {200}
        time.sleep(2)
        if not IS_CONTROL:
            interrupt_requests(cluster, FIRST_GATEWAY, requests, 3)
        set_links(cluster, (0, 1, 2))
        assert wait_until(lambda: cluster.send_request(0, "GET", "/data").status == 200, 30)
        enable_versioning(cluster)
        time.sleep(3)

        def find_original_paths():
            return {
                f"/data/{version.key}" for version in list_versions(cluster)
                if cluster.send_request(0, "GET", f"/data/{version.key}", {"versionId": version.id}).body == b"original"
            }

        kept_paths = find_original_paths()
        set_links(cluster, range(6))
        assert kept_paths and cluster.wait_until_ready()
        time.sleep(8)
        lost_paths = sorted(kept_paths - find_original_paths())
        for path in lost_paths[:1] + lost_paths[-1:]:
            print(path, list_versions(cluster, prefix=path.removeprefix("/data/")))
        return int(bool(lost_paths)), f"{len(lost_paths)} of {len(kept_paths)} versions that were read after the enabling are gone: {lost_paths}"


exit_with_result(run_test)
