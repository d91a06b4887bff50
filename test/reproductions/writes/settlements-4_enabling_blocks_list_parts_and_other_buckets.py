"""While writes wait for an enabling whose gateway has died, ListParts waits too, and a PUT to another bucket gets 503.

A slow disk only widens the interval in which the gateway is killed. --control sends no PutBucketVersioning.
"""

import concurrent.futures
import time

from harness.growth_cluster import Cluster
from harness.versioned_buckets import IS_CONTROL, enable_versioning, exit_with_result, upload_parts

# A node admits 64 requests with a body of 32 to 512 KiB.
GATEWAY, WRITER_COUNT, BODY = 4, 70, bytes(100_000)


def run_test() -> tuple[int, str]:
    with Cluster(4, 1, 4, 1, gateway_count=1) as cluster, concurrent.futures.ThreadPoolExecutor(100) as executor:
        cluster.start_service()

        def time_request(*arguments, **options) -> tuple[int, float]:
            start_time = time.monotonic()
            return cluster.send_request(*arguments, **options).status, round(time.monotonic() - start_time, 1)

        def set_slowdown(factor: int) -> None:
            assert cluster.send_request(3, "POST", "/-/admin/fault", {"disk": str(cluster.get_drive_path(3, 0)), "slowdown": str(factor)}).status == 200

        assert cluster.send_request(0, "PUT", "/other").status == 200
        cluster.put_objects(0, ["key"])
        upload_id, _ = upload_parts(cluster, 0, "upload", [b"part"])
        set_slowdown(1000)
        if not IS_CONTROL:
            enabling = executor.submit(enable_versioning, cluster, index=GATEWAY)
            while concurrent.futures.wait([executor.submit(time_request, 1, "PUT", "/data/probe")], 0.5).done:
                assert not enabling.done(), "no write has waited for the enabling"
                time.sleep(0.1)
        cluster.kill_nodes(GATEWAY)
        set_slowdown(1)
        for index in range(WRITER_COUNT):
            executor.submit(time_request, 2, "PUT", f"/data/{index}", body=BODY)
        time.sleep(1)
        parts = executor.submit(time_request, 1, "GET", "/data/upload", {"uploadId": upload_id})
        results = {"PUT to another bucket": time_request(2, "PUT", "/other/key", body=BODY), "ListParts": parts.result()}
        return int(any(status != 200 or seconds > 4 for status, seconds in results.values())), f"statuses and seconds: {results}"


exit_with_result(run_test)
