"""Without a fault, the removal of a noncurrent version of a deleted key makes a running copy onto that key fail.

The removal leaves the key's current state unchanged. --control omits it.
"""

import concurrent.futures
import os
import time

from harness.growth_cluster import Cluster, exit_with_result
from harness.versioned_buckets import IS_CONTROL, enable_versioning

SOURCE_MEBIBYTES, REMOVAL_DELAY_SECONDS, ROUND_COUNT = 400, 0.8, 3


def run_round(cluster: Cluster, path: str) -> bool:
    """Return whether the copy onto path has failed."""
    version_id = cluster.send_request(0, "PUT", path, body=b"old").headers["x-amz-version-id"]
    assert cluster.send_request(0, "DELETE", path).status == 204
    with concurrent.futures.ThreadPoolExecutor(1) as executor:
        copy = executor.submit(cluster.send_request, 1, "PUT", path, headers={"x-amz-copy-source": "/data/source"})
        time.sleep(REMOVAL_DELAY_SECONDS)
        if not IS_CONTROL:
            assert cluster.send_request(2, "DELETE", path, {"versionId": version_id}).status == 204
        assert not copy.done(), "the copy ended before the removal; increase SOURCE_MEBIBYTES"
        response = copy.result()
    is_failed = response.status != 200 or b"<Error>" in response.body
    print(f"{path}: status={response.status}", response.body[39:260] if is_failed else "")
    return is_failed


def run_test() -> int:
    with Cluster(4, 1, 4, 1) as cluster:
        cluster.start_service()
        enable_versioning(cluster)
        assert cluster.send_request(0, "PUT", "/data/source", body=os.urandom(1 << 20) * SOURCE_MEBIBYTES).status == 200
        return int(sum(run_round(cluster, f"/data/key{index}") for index in range(ROUND_COUNT)) > 0)


exit_with_result(run_test)
