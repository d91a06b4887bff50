"""Without a fault, PutBucketVersioning during an import blocks all requests of the bucket, in repeated intervals of over 2 s.

The cluster has two sets of 12+4 disks. --control omits the import.
"""

import concurrent.futures
import sys
import threading
import time

from harness.growth_cluster import Cluster, exit_with_result

DOCUMENT = b"<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>"
MAX_BLOCKED_SECONDS, MAX_ENABLING_SECONDS = 4, 10


def measure_read_latencies(cluster: Cluster, stop_event: threading.Event) -> list[float]:
    latencies: list[float] = []
    while not stop_event.wait(0.05):
        start_time = time.monotonic()
        cluster.send_request(0, "GET", "/data/existing", timeout_seconds=20)
        latencies.append(time.monotonic() - start_time)
    return latencies


def run_test() -> int:
    with concurrent.futures.ThreadPoolExecutor(2) as executor, Cluster(4, 8, 16, 4) as cluster:
        cluster.start_service()
        cluster.put_objects(0, ["existing"])
        importer = None
        if "--control" not in sys.argv:
            importer = executor.submit(cluster.run_command, "bench", "import", "--bucket=data", "--duration=40s", index=1, timeout_seconds=45)
        time.sleep(6)
        assert importer is None or not importer.done(), "the import ended before the enabling"
        stop_event, start_time = threading.Event(), time.monotonic()
        reader = executor.submit(measure_read_latencies, cluster, stop_event)
        response = cluster.send_request(2, "PUT", "/data", {"versioning": ""}, body=DOCUMENT, timeout_seconds=30)
        enabling_seconds = time.monotonic() - start_time
        stop_event.set()
        blocked = [round(latency, 1) for latency in reader.result() if latency > 1.5]
        print(f"PutBucketVersioning: status={response.status} after {enabling_seconds:.1f} s; GET latencies over 1.5 s: {blocked}")
        return int(response.status != 200 or enabling_seconds > MAX_ENABLING_SECONDS or sum(blocked) > MAX_BLOCKED_SECONDS)


exit_with_result(run_test)
