"""Unsigned requests that announce a body and never send it hold their connections forever, and lock out all clients.

Each target gets one kind of request on as many connections as it accepts by default. The connections then stay silent.
--control sends an ordinary unsigned PUT instead, whose stalled body has a timeout.
"""

import resource
import time

from harness.access_requests import encode_request_header, open_socket, require_status, run_reproduction
from harness.isolated_cluster import IS_CONTROL, Cluster, map_parallel
from harness.proxies import PROXY_ENDPOINT, start_proxy

NODE_CONNECTION_LIMIT, PROXY_CONNECTION_LIMIT = 4096, (512 << 20) // (192 << 10)
# The documented timeout of a stalled client is 60 s.
WAIT_SECONDS = 90


def encode_stalled_request(method, target, headers):
    if IS_CONTROL:
        method, target, headers = "PUT", "/results/object", {}
    return encode_request_header(method, target, {"Host": "localhost", "Content-Length": "100", **headers})


def main():
    hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    with Cluster() as cluster:
        start_proxy(cluster)
        cluster.put_objects("results", ["object"])
        targets = {
            "node, OPTIONS *": (cluster.endpoints[0], NODE_CONNECTION_LIMIT, encode_stalled_request("OPTIONS", "*", {})),
            "node, invalid ticket": (cluster.endpoints[1], NODE_CONNECTION_LIMIT, encode_stalled_request("POST", "/", {"X-Shardwalk-Ticket": "x"})),
            "node, unknown Expect": (cluster.endpoints[2], NODE_CONNECTION_LIMIT, encode_stalled_request("PUT", "/results/object", {"Expect": "x"})),
            "proxy, OPTIONS *": (PROXY_ENDPOINT, PROXY_CONNECTION_LIMIT, encode_stalled_request("OPTIONS", "*", {})),
        }
        connections = []
        for endpoint, connection_count, request in targets.values():
            for _ in range(connection_count):
                connections.append(open_socket(endpoint))
                connections[-1].sendall(request)
        time.sleep(WAIT_SECONDS)
        require_status(cluster.send_request(cluster.endpoints[3], "GET", "/results/object"))

        def get_object_status(name):
            return cluster.send_request(targets[name][0], "GET", "/results/object", timeout_seconds=20).status

        statuses = dict(zip(targets, map_parallel(get_object_status, targets)))
        for connection in connections:
            connection.close()
        time.sleep(2)
        print("after the stalled connections were closed:", dict(zip(targets, map_parallel(get_object_status, targets))))
        summary = f"statuses of the root key's GET after {WAIT_SECONDS} s, where 0 is no answer within 20 s: {statuses}"
        return any(status != 200 for status in statuses.values()), summary


run_reproduction(main)
