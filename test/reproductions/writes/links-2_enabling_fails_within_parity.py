"""PutBucketVersioning gets 503 after 25 s under faults within parity, while the same node serves PUTs and GETs.

By default the gateway cannot reach one of four storage nodes (3+1). --control omits the fault.
"""

import sys
import time

from harness.growth_cluster import Cluster, exit_with_result

DOCUMENT = b"<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>"
GATEWAY_INDEX = 4


def run_test() -> int:
    with Cluster(4, 1, 4, 1, gateway_count=1) as cluster:
        cluster.start_service()
        keys = [f"key{index}" for index in range(20)]
        cluster.put_objects(GATEWAY_INDEX, keys)
        if "--control" not in sys.argv:
            assert cluster.set_partition(GATEWAY_INDEX, [3]) == 200
        time.sleep(3)
        start_time = time.monotonic()
        response = cluster.send_request(GATEWAY_INDEX, "PUT", "/data", {"versioning": ""}, body=DOCUMENT)
        print(f"PutBucketVersioning: status={response.status} after {time.monotonic() - start_time:.1f} s {response.body[:200]!r}")
        cluster.put_objects(GATEWAY_INDEX, keys)
        assert cluster.count_get_statuses(GATEWAY_INDEX, keys) == {200: len(keys)}
        return int(response.status != 200)


exit_with_result(run_test)
