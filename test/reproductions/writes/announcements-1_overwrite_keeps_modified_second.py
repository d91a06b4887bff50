"""An overwrite 2 s after a write through a gateway with a fast clock keeps its Last-Modified, so If-Modified-Since gets 304.

The bucket is versioned. The second gateway reads the key directly before it overwrites it. --control leaves the clock alone.
"""

import time

from harness.growth_cluster import Cluster
from harness.versioned_buckets import IS_CONTROL, enable_versioning, exit_with_result, set_clock_offset

FAST_GATEWAY, CORRECT_GATEWAY, OFFSET_SECONDS, KEY_COUNT = 4, 5, 20, 5


def run_test() -> tuple[int, str]:
    with Cluster(4, 1, 4, 1, gateway_count=2) as cluster:
        cluster.start_service()
        enable_versioning(cluster)
        time.sleep(2)
        assert set_clock_offset(cluster, FAST_GATEWAY, 0 if IS_CONTROL else OFFSET_SECONDS) == 200
        paths = [f"/data/key{index}" for index in range(KEY_COUNT)]
        for path in paths:
            assert cluster.send_request(FAST_GATEWAY, "PUT", path, body=b"old").status == 200
        time.sleep(2)
        stale_count = 0
        for path in paths:
            old_date = cluster.send_request(CORRECT_GATEWAY, "HEAD", path).headers["last-modified"]
            assert cluster.send_request(CORRECT_GATEWAY, "PUT", path, body=b"new").status == 200
            response = cluster.send_request(0, "GET", path, headers={"if-modified-since": old_date})
            print(f"{path}: status={response.status}, old_date={old_date}, new_date={response.headers['last-modified']}")
            assert response.status in (200, 304)
            stale_count += response.status == 304
        return int(stale_count > 0), f"{stale_count} of {KEY_COUNT} overwritten keys got 304 for the date of the replaced version"


exit_with_result(run_test)
