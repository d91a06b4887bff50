"""A PUT that timed out must not replace a completion that began, and was acknowledged, afterwards.

A gateway is cut off for 3 s during completions and PUTs of the same keys. The completions are repeated on another node.
--control omits the first completions.
"""

import re
import threading
import time

from harness.installed_cluster import Cluster, map_parallel, run_scenario
from harness.tcp_relays import Network

GATEWAY_INDEX = 4
UPLOAD_COUNT = 40
# Staggered starts and a delay on the gateway's links put one partition into every phase of a completion.
START_INTERVAL_SECONDS = 0.03


def start_upload(cluster, path):
    """Store one part. Return the path, the query and the body of the completion."""
    created = cluster.send_request(GATEWAY_INDEX, "POST", path, {"uploads": ""})
    query = {"uploadId": re.search(rb"<UploadId>(\w+)", created.body)[1]}
    etag = cluster.send_request(0, "PUT", path, {**query, "partNumber": 1}, body=b"completed").headers["ETag"]
    part_element = f"<Part><PartNumber>1</PartNumber><ETag>{etag}</ETag></Part>"
    return path, query, f"<CompleteMultipartUpload>{part_element}</CompleteMultipartUpload>".encode()


def start_requests(send_request):
    thread = threading.Thread(target=map_parallel, args=(send_request, range(UPLOAD_COUNT), UPLOAD_COUNT))
    thread.start()
    return thread


def check_write_order(is_control):
    with Cluster(node_count=4, disk_count=1, set_size=4, parity=1, gateway_count=1) as cluster:
        network = Network(cluster)
        cluster.start_service()
        uploads = [start_upload(cluster, f"/data/key{index}") for index in range(UPLOAD_COUNT)]
        put_statuses = []

        def send_first_completion(index):
            time.sleep(index * START_INTERVAL_SECONDS)
            path, query, document = uploads[index]
            if not is_control:
                cluster.send_request(GATEWAY_INDEX, "POST", path, query, body=document, timeout_seconds=2)

        def send_put(index):
            response = cluster.send_request(GATEWAY_INDEX, "PUT", uploads[index][0], body=b"failed", timeout_seconds=2)
            put_statuses.append(response.status)

        def repeat_completion(upload):
            """Return the path if the completion is acknowledged and a read returns its content."""
            path, query, document = upload
            if cluster.send_request(0, "GET", path).status != 404:
                return None  # The first completion took effect, so the PUT may follow it.
            is_acknowledged = cluster.send_request(0, "POST", path, query, body=document).status == 200
            return path if is_acknowledged and cluster.send_request(0, "GET", path).body == b"completed" else None

        network.set_delay([GATEWAY_INDEX], cluster.storage_nodes, 0.04)
        completion_thread = start_requests(send_first_completion)
        time.sleep(UPLOAD_COUNT * START_INTERVAL_SECONDS)
        # The partition begins while the commits of the PUTs are in flight.
        network.set_delay([GATEWAY_INDEX], cluster.storage_nodes, 0.3)
        put_thread = start_requests(send_put)
        time.sleep(0.55)
        network.hold_traffic([GATEWAY_INDEX], cluster.storage_nodes)
        completion_thread.join()
        put_thread.join()
        assert set(put_statuses) == {0}, f"expected only timeouts: {put_statuses=}"
        paths = [path for path in map_parallel(repeat_completion, uploads, UPLOAD_COUNT) if path]
        network.release_traffic()
        time.sleep(3)
        replaced_count = sum(cluster.send_request(0, "GET", path).body == b"failed" for path in paths)
        print(f"acknowledged_count={len(paths)}, {replaced_count=}")
        assert paths, "no repeated completion was acknowledged"
        return replaced_count > 0


run_scenario(check_write_order)
