"""Clients are cut off from the example load balancer for 4 s. Each sends a DELETE, times out after 2 s, and closes.

The keys are then written again. Those PUTs must survive the end of the partition.
The route is the nginx example, or --haproxy, --proxy or --direct. --control resets the packets instead of dropping them.
"""

import collections
import contextlib
import subprocess
import sys
import time

from harness.isolated_cluster import IS_CONTROL, Cluster, map_parallel, run_main
from harness.load_balancers import ENDPOINT, start_load_balancer
from harness.proxies import PROXY_ENDPOINT, start_proxy

PATHS = [f"/data/key{index}" for index in range(16)]


def start_route(cluster):
    if "--direct" in sys.argv:
        return cluster.endpoints[0]
    if "--proxy" in sys.argv:
        start_proxy(cluster)
        return PROXY_ENDPOINT
    start_load_balancer(cluster, "haproxy.cfg" if "--haproxy" in sys.argv else "nginx.conf")
    return ENDPOINT


def main():
    with Cluster("--tls") as cluster:
        endpoint, other_endpoint = start_route(cluster), cluster.endpoints[3]
        cluster.put_objects("data", [])
        connections = {path: cluster.open_connection(endpoint, 2) for path in PATHS}

        def delete_and_close(path):
            with contextlib.closing(connections[path]) as connection:
                return cluster.send_request(endpoint, "DELETE", path, connection=connection).status

        def count_get_statuses():
            return collections.Counter(cluster.send_request(other_endpoint, "GET", path).status for path in PATHS)

        for path in PATHS * 5:
            assert cluster.send_request(endpoint, "PUT", path, body=b"old", connection=connections[path]).status == 200
        port = endpoint.rpartition(":")[2]
        action = "reject with tcp reset" if IS_CONTROL else f"drop; tcp sport {port} drop"
        rules = f"table ip partition {{ chain input {{ type filter hook input priority 0; tcp dport {port} {action}; }}; }}\n"
        subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)
        deadline = time.monotonic() + 4
        assert set(map_parallel(delete_and_close, PATHS)) == {0}
        for path in PATHS:
            assert cluster.send_request(other_endpoint, "PUT", path, body=b"new").status == 200
        assert count_get_statuses() == {200: len(PATHS)}
        time.sleep(max(deadline - time.monotonic(), 0))
        subprocess.run(["nft", "delete", "table", "ip", "partition"], check=True)
        time.sleep(11)  # Covers the kernel's retransmissions at about 6.4 s and 13 s.
        statuses = count_get_statuses()
        print(f"GET after the partition: {dict(statuses)}")
        return statuses[404] > 0


run_main(main)
