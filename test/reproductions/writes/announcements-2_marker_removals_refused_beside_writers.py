"""DeleteObjects of the old delete markers of one key gets SlowDown while other clients overwrite that key, without any fault.

--control omits the writers.
"""

import base64
import collections
import concurrent.futures
import hashlib
import re
import threading
import time

from harness.growth_cluster import Cluster, map_parallel
from harness.versioned_buckets import IS_CONTROL, enable_versioning, exit_with_result

MARKER_COUNT, WRITER_COUNT, PATH = 1000, 24, "/data/key"


def run_test() -> tuple[int, str]:
    with Cluster(4, 1, 4, 1) as cluster, concurrent.futures.ThreadPoolExecutor(WRITER_COUNT) as executor:
        cluster.start_service()
        enable_versioning(cluster)
        marker_ids = map_parallel(lambda _: cluster.send_request(0, "DELETE", PATH).headers["x-amz-version-id"], range(MARKER_COUNT), 4)
        assert cluster.send_request(0, "PUT", PATH, body=b"current").status == 200
        is_finished = threading.Event()

        def overwrite_key() -> None:
            while not is_finished.is_set():
                cluster.send_request(1, "PUT", PATH, body=b"newer")

        for _ in range(0 if IS_CONTROL else WRITER_COUNT):
            executor.submit(overwrite_key)
        elements = "".join(f"<Object><Key>key</Key><VersionId>{marker_id}</VersionId></Object>" for marker_id in marker_ids)
        body, start_time = f"<Delete>{elements}</Delete>".encode(), time.monotonic()
        headers = {"content-md5": base64.b64encode(hashlib.md5(body).digest()).decode()}
        try:
            response = cluster.send_request(0, "POST", "/data", {"delete": ""}, headers, body, timeout_seconds=90)
        finally:
            is_finished.set()
        assert response.status == 200, response
        error_counts = collections.Counter(re.findall("<Code>(.*?)</Code>", response.body.decode()))
        return int(bool(error_counts)), f"{MARKER_COUNT} removals took {time.monotonic() - start_time:.1f} s; errors: {dict(error_counts)}"


exit_with_result(run_test)
