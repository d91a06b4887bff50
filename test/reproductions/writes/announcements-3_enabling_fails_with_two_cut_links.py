"""PutBucketVersioning gets 503 after 25 s while two links are cut, although its gateway reaches every disk (3+1).

The links 0-1 and 2-3 are cut, so each storage node reaches three of four disks. --control cuts only the link 0-1.
"""

import time

from harness.growth_cluster import Cluster
from harness.versioned_buckets import IS_CONTROL, exit_with_result

DOCUMENT = b"<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>"
GATEWAY_INDEX = 4


def run_test() -> tuple[int, str]:
    with Cluster(4, 1, 4, 1, gateway_count=1) as cluster:
        cluster.start_service()
        keys = [f"key{index}" for index in range(20)]
        cluster.put_objects(GATEWAY_INDEX, keys)
        for first, second in [(0, 1)] if IS_CONTROL else [(0, 1), (2, 3)]:
            assert cluster.set_partition(first, [second]) == cluster.set_partition(second, [first]) == 200
        time.sleep(3)
        start_time = time.monotonic()
        status = cluster.send_request(GATEWAY_INDEX, "PUT", "/data", {"versioning": ""}, body=DOCUMENT).status
        duration = time.monotonic() - start_time
        cluster.put_objects(GATEWAY_INDEX, keys)
        assert cluster.count_get_statuses(GATEWAY_INDEX, keys) == {200: len(keys)}
        return int(status != 200), f"PutBucketVersioning: status={status} after {duration:.1f} s"


exit_with_result(run_test)
