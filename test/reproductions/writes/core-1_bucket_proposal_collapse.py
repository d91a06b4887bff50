"""Concurrent requests that change one bucket's state take quadratic time.

Default: 500 concurrent CreateBucket requests for a new bucket.
--interrupted-delete: 500 concurrent PUTs into a bucket whose DeleteBucket lost its client.
--control: one such request finishes first, and the same burst follows.
"""

import collections
import http.client
import socket
import sys
import time

from harness.installed_cluster import Cluster, map_parallel, run_scenario

NODE_COUNT = 4
REQUEST_COUNT = 500
CLIENT_TIMEOUT_SECONDS = 60
MAX_LATENCY_SECONDS = 10


def open_request(cluster, index, method, path):
    """Return a connected socket and the bytes of a signed request without a body."""
    target, headers = cluster.sign_request(index, method, path)
    lines = [f"{method} {target} HTTP/1.1", "content-length: 0"]
    lines += [f"{name}: {value}" for name, value in headers.items()]
    address = (cluster.get_name(index), cluster.port)
    return socket.create_connection(address, CLIENT_TIMEOUT_SECONDS), "\r\n".join([*lines, "", ""]).encode()


def send_burst(cluster, paths):
    """Send one PUT for each of paths at once. Return the highest latency in seconds."""
    requests = [open_request(cluster, index % NODE_COUNT, "PUT", path) for index, path in enumerate(paths)]
    start_time = time.monotonic()
    for connection, request_bytes in requests:
        connection.sendall(request_bytes)

    def read_outcome(request):
        with request[0] as connection, http.client.HTTPResponse(connection) as response:
            try:
                response.begin()
                outcome = response.status
            except TimeoutError:
                outcome = "timeout"
        return outcome, time.monotonic() - start_time

    outcomes, latencies = zip(*map_parallel(read_outcome, requests, len(requests)), strict=True)
    print(f"outcomes={dict(collections.Counter(outcomes))}, latency={min(latencies):.1f} to {max(latencies):.1f} s")
    return max(latencies)


def interrupt_deletion(cluster):
    """Return an existing bucket whose DeleteBucket was cancelled shortly before it would have taken effect."""
    cluster.create_bucket("calibration")
    start_time = time.monotonic()
    assert cluster.send_request(0, "DELETE", "/calibration").status == 204
    delay_seconds = time.monotonic() - start_time
    was_deleted = False
    for attempt in range(100):
        bucket = f"staging{attempt}"
        cluster.create_bucket(bucket)
        connection, request_bytes = open_request(cluster, 0, "DELETE", f"/{bucket}")
        with connection:
            connection.sendall(request_bytes)
            time.sleep(delay_seconds)
        time.sleep(0.3)
        is_deleted = cluster.send_request(1, "HEAD", f"/{bucket}").status == 404
        if was_deleted and not is_deleted:
            return bucket
        was_deleted = is_deleted
        delay_seconds *= 0.85 if is_deleted else 1.3
    raise AssertionError("no deletion was interrupted in 100 attempts")


def check_burst(is_control):
    with Cluster(NODE_COUNT, disk_count=4, set_size=16, parity=4) as cluster:
        cluster.start_service()
        paths = ["/results"] * REQUEST_COUNT
        if "--interrupted-delete" in sys.argv:
            bucket = interrupt_deletion(cluster)
            paths = [f"/{bucket}/key{index}" for index in range(REQUEST_COUNT)]
        if is_control:
            send_burst(cluster, paths[:1])
        return send_burst(cluster, paths) > MAX_LATENCY_SECONDS


run_scenario(check_burst)
