"""With one slow disk, PutBucketVersioning blocks all requests of a bucket under writes, in repeated intervals of 2 s.

One of four disks gets the documented fault "slowdown" (SLOWDOWN_FACTOR, default 200). --control omits that fault.
"""

import concurrent.futures
import os
import sys
import threading
import time

from harness.growth_cluster import Cluster, exit_with_result

DOCUMENT = b"<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>"
SLOWDOWN_FACTOR = os.environ.get("SLOWDOWN_FACTOR", "200")
GATEWAY_INDEX, WRITER_COUNT, MAX_BLOCKED_SECONDS = 4, 8, 3


def measure_latencies(cluster: Cluster, client_index: int, stop_event: threading.Event) -> list[tuple[float, float]]:
    """Return the start time and the latency of each request. Client 0 sends GETs, and the others PUTs of new keys."""
    samples: list[tuple[float, float]] = []
    while not stop_event.wait(0.02):
        start_time = time.monotonic()
        if client_index == 0:
            cluster.send_request(0, "GET", "/data/existing0", timeout_seconds=20)
        else:
            cluster.send_request(client_index % 3, "PUT", f"/data/{client_index}-{len(samples)}", body=b"x", timeout_seconds=20)
        samples.append((start_time, time.monotonic() - start_time))
    return samples


def run_test() -> int:
    with Cluster(4, 1, 4, 1, gateway_count=1) as cluster, concurrent.futures.ThreadPoolExecutor(WRITER_COUNT + 1) as executor:
        cluster.start_service()
        cluster.put_objects(0, [f"existing{index}" for index in range(100)])
        if "--control" not in sys.argv:
            fault = {"disk": str(cluster.get_drive_path(3, 0)), "slowdown": SLOWDOWN_FACTOR}
            assert cluster.send_request(3, "POST", "/-/admin/fault", fault).status == 200
        stop_event = threading.Event()
        clients = [executor.submit(measure_latencies, cluster, index, stop_event) for index in range(WRITER_COUNT + 1)]
        try:
            time.sleep(4)
            enabling_start = time.monotonic()
            response = cluster.send_request(GATEWAY_INDEX, "PUT", "/data", {"versioning": ""}, body=DOCUMENT, timeout_seconds=40)
            enabling_seconds = time.monotonic() - enabling_start
        finally:
            stop_event.set()
        read_samples = clients[0].result()
        baseline_seconds = max(latency for start_time, latency in read_samples if start_time < enabling_start - 1)
        blocked = [round(latency, 1) for start_time, latency in read_samples if start_time >= enabling_start - 1 and latency > 1]
        print(f"PutBucketVersioning: status={response.status} after {enabling_seconds:.1f} s {response.body[:200]!r}")
        print(f"GET latency before it: at most {baseline_seconds:.2f} s; latencies over 1 s during it: {blocked}")
        if baseline_seconds > 1:
            return 2
        return int(response.status != 200 or sum(blocked) > MAX_BLOCKED_SECONDS)


exit_with_result(run_test)
