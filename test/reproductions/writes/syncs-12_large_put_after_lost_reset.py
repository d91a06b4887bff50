"""HAProxy connects to a node after its client has closed, and sends that client's PUT of 300 or 600 kB, which replaces a later one.

HAProxy's SYNs are dropped until the later PUTs are acknowledged. So are, throughout, its resets and TLS close notifications.
--control drops only the SYNs.
"""

import subprocess
import time

from harness.isolated_cluster import IS_CONTROL, Cluster, map_parallel, run_main
from harness.load_balancers import ENDPOINT, start_load_balancer

CLIENT_COUNT, TIMEOUT_SECONDS, CLOSE_NOTIFICATION_PACKET_BYTES = 32, 1.5, 76
CHAIN = "add table inet {0}; add chain inet {0} input {{ type filter hook input priority 0; }}"
SYN_RULES = CHAIN.format("connect") + "; add rule inet connect input tcp dport 9000 tcp flags & syn != 0 drop"
CLOSE_RULES = (
    CHAIN.format("close")
    + f"""; add rule inet close input tcp dport 9000 tcp flags & (fin | rst) != 0 drop
    add rule inet close input tcp dport 9000 ip length {CLOSE_NOTIFICATION_PACKET_BYTES} drop"""
)


def main():
    with Cluster("--tls") as cluster:
        cluster.put_objects("results", [])
        node_endpoints, cluster.endpoints = cluster.endpoints, cluster.endpoints[:1] * 4
        start_load_balancer(cluster, "haproxy.cfg")
        paths = [f"/results/{index}" for index in range(CLIENT_COUNT)]

        def write_twice(path):
            body = b"old" * (100_000, 200_000)[paths.index(path) % 2]  # One size is inline, and the other has shard files.
            assert cluster.send_request(ENDPOINT, "PUT", path, body=body, timeout_seconds=TIMEOUT_SECONDS).status == 0
            assert cluster.send_request(node_endpoints[1], "PUT", path, body=b"new").status == 200

        subprocess.run(["nft", SYN_RULES if IS_CONTROL else f"{SYN_RULES}; {CLOSE_RULES}"], check=True)
        map_parallel(write_twice, paths, CLIENT_COUNT)
        subprocess.run(["nft", "delete table inet connect"], check=True)
        time.sleep(10)
        responses = [cluster.send_request(node_endpoints[2], "GET", path) for path in paths]
        assert {response.status for response in responses} == {200}
        lost_count = sum(response.body != b"new" for response in responses)
        print(f"{lost_count} of {CLIENT_COUNT} abandoned PUTs replaced the later write")
        return lost_count > 0


run_main(main)
