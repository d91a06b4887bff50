"""Behind the shipped nginx example, or HAProxy's with --haproxy, a download that steadily reads 16 KiB/s is cut.

--control reads at the same rate directly from a node.
"""

import contextlib
import http.client
import os
import sys
import time

from harness.access_requests import require_status, run_reproduction
from harness.isolated_cluster import IS_CONTROL, Cluster
from harness.load_balancers import ENDPOINT, start_load_balancer

OBJECT_BYTES, BYTES_PER_SECOND, SLOW_SECONDS = 24 << 20, 16 << 10, 85


def main() -> tuple[bool, str]:
    with Cluster("--tls") as cluster:
        start_load_balancer(cluster, "haproxy.cfg" if "--haproxy" in sys.argv else "nginx.conf")
        require_status(cluster.send_request(cluster.endpoints[0], "PUT", "/results"))
        require_status(cluster.send_request(cluster.endpoints[0], "PUT", "/results/large", body=os.urandom(OBJECT_BYTES)))
        endpoint, received_bytes = cluster.endpoints[0] if IS_CONTROL else ENDPOINT, 0
        target, headers = cluster.sign_request(endpoint, "GET", "/results/large")
        with contextlib.closing(cluster.open_connection(endpoint)) as connection, contextlib.suppress(OSError, http.client.IncompleteRead):
            connection.request("GET", target, headers=headers)
            response = connection.getresponse()
            assert response.status == 200, response.status
            deadline = time.monotonic() + SLOW_SECONDS
            while piece := response.read(BYTES_PER_SECOND):
                received_bytes += len(piece)
                if time.monotonic() < deadline:
                    time.sleep(1)
        return received_bytes != OBJECT_BYTES, f"the download got {received_bytes} of {OBJECT_BYTES} bytes"


run_reproduction(main)
