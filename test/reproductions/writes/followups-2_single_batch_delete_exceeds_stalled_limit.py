"""One DeleteObjects, the only request of its node, gets SlowDown for all but 32 keys while an enabling takes over 2 s (P53).

A slow disk prolongs the enabling for 4 s. --control sends no PutBucketVersioning.
"""

import base64
import concurrent.futures
import hashlib
import threading
import time

from harness.growth_cluster import Cluster
from harness.versioned_buckets import IS_CONTROL, enable_versioning, exit_with_result

KEY_COUNT, DELAY_SECONDS = 1000, 4


def run_test() -> tuple[int, str]:
    with Cluster(4, 1, 4, 1) as cluster, concurrent.futures.ThreadPoolExecutor(20) as executor:
        cluster.start_service()

        def set_slowdown(factor: int) -> None:
            assert cluster.send_request(3, "POST", "/-/admin/fault", {"disk": str(cluster.get_drive_path(3, 0)), "slowdown": str(factor)}).status == 200

        keys = [f"key-{index}" for index in range(KEY_COUNT)]
        cluster.put_objects(0, keys)
        set_slowdown(1000)
        if not IS_CONTROL:
            enabling = executor.submit(enable_versioning, cluster, index=2)
            while concurrent.futures.wait([executor.submit(cluster.send_request, 1, "PUT", "/data/probe")], 0.5).done:
                assert not enabling.done(), "no write has waited for the enabling"
                time.sleep(0.1)
        threading.Timer(DELAY_SECONDS, set_slowdown, [1]).start()
        body = ("<Delete>" + "".join(f"<Object><Key>{key}</Key></Object>" for key in keys) + "</Delete>").encode()
        headers = {"content-md5": base64.b64encode(hashlib.md5(body).digest()).decode()}
        start_time = time.monotonic()
        response = cluster.send_request(0, "POST", "/data", {"delete": ""}, headers, body)
        seconds, error_count = time.monotonic() - start_time, response.body.count(b"<Error>")
        print("enabling error:", IS_CONTROL or enabling.exception())
        time.sleep(max(DELAY_SECONDS + 0.5 - seconds, 0))
        return int(error_count > 0), f"status {response.status} after {seconds:.1f} s, expected no error, actual {error_count} of {KEY_COUNT} keys"


exit_with_result(run_test)
