"""A bucket is served as versioned before PutBucketVersioning is answered, and a failed write then destroys the version "null".

The gateway dies when its commit has reached only node 3, which is then partitioned. A client sends PutBucketVersioning, and
reads the version "null" as soon as GetBucketVersioning says "Enabled". Node 3 returns. --control omits the failed writes.
"""

import concurrent.futures
import time

from harness.growth_cluster import map_parallel, wait_until
from harness.interrupted_requests import FIRST_GATEWAY, create_cluster, interrupt_requests, set_links
from harness.versioned_buckets import IS_CONTROL, enable_versioning, exit_with_result, list_versions

ROUND_COUNTS, COPY_COUNT = range(1, 4), 4


def run_test() -> tuple[int, str]:
    with create_cluster() as cluster, concurrent.futures.ThreadPoolExecutor(1) as executor:
        cluster.start_service()
        requests = [(count, method, f"/data/{method}-{count}-{copy}", None) for method in ("PUT", "DELETE") for count in ROUND_COUNTS for copy in range(COPY_COUNT)]
        assert set(map_parallel(lambda request: cluster.send_request(FIRST_GATEWAY, "PUT", request[2], body=b"original").status, requests)) == {200}
        time.sleep(2)
        if not IS_CONTROL:
            interrupt_requests(cluster, FIRST_GATEWAY, requests, 3)
        set_links(cluster, (0, 1, 2))
        assert wait_until(lambda: cluster.send_request(0, "GET", "/data").status == 200, 30)
        enabling = executor.submit(enable_versioning, cluster)
        assert wait_until(lambda: b"Enabled" in cluster.send_request(1, "GET", "/data", {"versioning": ""}).body, 40)

        def find_original_keys() -> set[str]:
            return {
                version.key for version in list_versions(cluster)
                if cluster.send_request(0, "GET", f"/data/{version.key}", {"versionId": version.id}).body == b"original"
            }

        kept_keys = find_original_keys()
        set_links(cluster, range(6))
        enabling.result()
        assert kept_keys and cluster.wait_until_ready()
        time.sleep(8)
        lost_keys = sorted(kept_keys - find_original_keys())
        return int(bool(lost_keys)), f"{len(lost_keys)} of {len(kept_keys)} versions that were read from the versioned bucket are gone: {lost_keys}"


exit_with_result(run_test)
