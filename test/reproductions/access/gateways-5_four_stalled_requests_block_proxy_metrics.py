"""Four unsigned requests that withhold their body make a proxy answer every scrape of its metrics with 503.

--control stalls three requests.
"""

import contextlib
import time

from harness.access_requests import encode_request_header, open_socket, run_reproduction
from harness.isolated_cluster import IS_CONTROL, Cluster
from harness.proxies import PROXY_ENDPOINT, start_proxy

STALLED_COUNT, SCRAPE_COUNT = 3 if IS_CONTROL else 4, 10


def get_metrics_status(cluster: Cluster) -> int:
    with contextlib.closing(cluster.open_connection(PROXY_ENDPOINT, 10)) as connection:
        connection.request("GET", "/-/metrics")
        response = connection.getresponse()
        response.read()
        return response.status


def main() -> tuple[bool, str]:
    with Cluster() as cluster:
        start_proxy(cluster)
        assert get_metrics_status(cluster) == 200
        connections = [open_socket(PROXY_ENDPOINT) for _ in range(STALLED_COUNT)]
        for connection in connections:
            connection.sendall(encode_request_header("GET", "/-/metrics", {"Host": "localhost", "Content-Length": "100"}))
        statuses = []
        for _ in range(SCRAPE_COUNT):
            time.sleep(2)
            statuses.append(get_metrics_status(cluster))
        return set(statuses) != {200}, f"statuses of one scrape every 2 s: {statuses}"


run_reproduction(main)
