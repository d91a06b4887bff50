"""Behind the HAProxy example, a known client's small PUT that timed out during packet loss still replaces a later acknowledged PUT.

This is syncs-11 (50% loss for 12 s) with a timeout of 1.05 s, and PUTs that are signed early in a second.
--long-timeout: a timeout of 2 s, and earlier requests late in a second. --control: the same with 3 s. --late: no packet arrives from 1 s to 3 s after the PUTs.
"""

import subprocess
import sys
import threading
import time

from harness.isolated_cluster import IS_CONTROL, Cluster, map_parallel, run_main
from harness.load_balancers import ENDPOINT, start_load_balancer

CLIENT_COUNT, ROUND_COUNT, LOSS_SECONDS, LOSSY_PORT = 90, 6, 12, 8443
HAS_SHORT_TIMEOUT = not IS_CONTROL and "--long-timeout" not in sys.argv
TIMEOUT_SECONDS = 3 if IS_CONTROL else 1.05 if HAS_SHORT_TIMEOUT else 2
LOSS_RULES = f"""add table inet loss; add chain inet loss input {{ type filter hook input priority 0; }};
    add rule inet loss input tcp dport {LOSSY_PORT} numgen random mod 100 < 50 drop; add rule inet loss input tcp sport {LOSSY_PORT} numgen random mod 100 < 50 drop"""
PARTITION_RULES = f"""add table inet partition; add chain inet partition input {{ type filter hook input priority 0; }};
    add rule inet partition input tcp dport {LOSSY_PORT} drop"""


def wait_for_fraction(fraction):
    time.sleep((fraction - time.time()) % 1)


def run_round(cluster, round_index):
    """Return the number of PUTs that timed out, and the number of keys that lost their later write."""
    paths = [f"/results/{round_index}/{index}" for index in range(CLIENT_COUNT)]
    connections = {path: cluster.open_connection(ENDPOINT, TIMEOUT_SECONDS) for path in paths}
    for connection in connections.values():
        connection.connect()
    wait_for_fraction(0.01 if HAS_SHORT_TIMEOUT else 0.8)
    for path, connection in connections.items():
        if not HAS_SHORT_TIMEOUT and not 0.8 <= time.time() % 1 < 0.99:
            wait_for_fraction(0.8)
        assert cluster.send_request(ENDPOINT, "GET", path, connection=connection).status == 404

    def write_twice(path):
        status = cluster.send_request(ENDPOINT, "PUT", path, body=b"old" * 1000, connection=connections[path]).status
        connections[path].close()
        assert cluster.send_request(cluster.endpoints[1], "PUT", path, body=b"new").status == 200
        return status

    subprocess.run(["nft", LOSS_RULES], check=True)
    wait_for_fraction(0.01)
    if "--late" in sys.argv:
        for seconds, rules in ((1, PARTITION_RULES), (3, "delete table inet partition")):
            threading.Timer(seconds, subprocess.run, [["nft", rules]]).start()
    end_time = time.monotonic() + LOSS_SECONDS
    statuses = map_parallel(write_twice, paths, CLIENT_COUNT)
    time.sleep(max(0, end_time - time.monotonic()))
    subprocess.run(["nft", "delete table inet loss"], check=True)
    time.sleep(3)
    responses = [cluster.send_request(cluster.endpoints[2], "GET", path) for path in paths]
    assert {response.status for response in responses} == {200}
    return statuses.count(0), sum(response.body != b"new" for response in responses)


def main():
    with Cluster("--tls") as cluster:
        subprocess.run("ip link set lo mtu 1500".split(), check=True)
        cluster.put_objects("results", [])
        start_load_balancer(cluster, "haproxy.cfg")
        for round_index in range(ROUND_COUNT):
            timeout_count, lost_count = run_round(cluster, round_index)
            print(f"round {round_index}: {timeout_count} of {CLIENT_COUNT} PUTs timed out, and {lost_count} replaced the later write")
            if lost_count:
                return True
        return False


run_main(main)
