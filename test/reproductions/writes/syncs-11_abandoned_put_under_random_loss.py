"""Behind the HAProxy example, a PUT that timed out during random packet loss replaces a later acknowledged PUT.

Half of the packets between the clients and the load balancer are dropped at random, in both directions, for 12 s.
Each client sends a PUT with a timeout of 2 s, closes, and writes a newer value directly to a node.
--nginx uses the nginx example. --backend drops the packets between the load balancer and its node instead.
--first-request gives each client a new address, whose clock the node does not know. --control drops no packets.
"""

import subprocess
import sys
import time

from harness.isolated_cluster import IS_CONTROL, Cluster, map_parallel, run_main
from harness.load_balancers import ENDPOINT, start_load_balancer

CLIENT_COUNT, ROUND_COUNT, TIMEOUT_SECONDS, LOSS_SECONDS = 90, 4, 2, 12
IS_BACKEND_LOSS = "--backend" in sys.argv
LOSSY_PORT = 9000 if IS_BACKEND_LOSS else 8443
LOSS_RULES = f"""add table inet loss; add chain inet loss input {{ type filter hook input priority 0; }};
    add rule inet loss input tcp dport {LOSSY_PORT} numgen random mod 100 < 50 drop; add rule inet loss input tcp sport {LOSSY_PORT} numgen random mod 100 < 50 drop"""


def run_round(cluster, round_index):
    """Return the number of PUTs that timed out, and the number of keys that lost their later write."""
    paths = [f"/results/{round_index}/{index}" for index in range(CLIENT_COUNT)]
    connections = {path: cluster.open_connection(ENDPOINT, TIMEOUT_SECONDS) for path in paths}
    for index, (path, connection) in enumerate(connections.items()):
        if "--first-request" in sys.argv:
            connection.source_address = (f"127.1.{round_index}.{index + 1}", 0)
            connection.connect()
        else:
            assert cluster.send_request(ENDPOINT, "GET", path, connection=connection).status == 404

    def write_twice(path):
        status = cluster.send_request(ENDPOINT, "PUT", path, body=b"old" * 1000, connection=connections[path]).status
        connections[path].close()
        assert cluster.send_request(cluster.endpoints[1], "PUT", path, body=b"new").status == 200
        return status

    if not IS_CONTROL:
        subprocess.run(["nft", LOSS_RULES], check=True)
    end_time = time.monotonic() + LOSS_SECONDS
    statuses = map_parallel(write_twice, paths, CLIENT_COUNT)
    time.sleep(max(0, end_time - time.monotonic()))
    if not IS_CONTROL:
        subprocess.run(["nft", "delete table inet loss"], check=True)
    time.sleep(3)
    responses = [cluster.send_request(cluster.endpoints[2], "GET", path) for path in paths]
    assert {response.status for response in responses} == {200}
    return statuses.count(0), sum(response.body != b"new" for response in responses)


def main():
    with Cluster("--tls") as cluster:
        subprocess.run("ip link set lo mtu 1500".split(), check=True)
        cluster.put_objects("results", [])
        node_endpoints = cluster.endpoints
        if IS_BACKEND_LOSS:  # The other nodes stay reachable for the later write.
            cluster.endpoints = node_endpoints[:1] * 4
        start_load_balancer(cluster, "nginx.conf" if "--nginx" in sys.argv else "haproxy.cfg")
        cluster.endpoints = node_endpoints
        for round_index in range(ROUND_COUNT):
            timeout_count, lost_count = run_round(cluster, round_index)
            print(f"round {round_index}: {timeout_count} of {CLIENT_COUNT} PUTs timed out, and {lost_count} replaced the later write")
            if lost_count:
                return True
        return False


run_main(main)
