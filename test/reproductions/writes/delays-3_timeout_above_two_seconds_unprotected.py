"""Behind the HAProxy example, a known client's small PUT that timed out after 2.1 s replaces a later acknowledged PUT.

The client's earlier request was signed late in a second, and the PUT early in one. The packets to and from HAProxy then take 2.3 s, and none is lost.
--control: a timeout of 2.6 s and a delay of 2.8 s. --no-delay: no delay.
"""

import sys
import time

from harness.delay_line import delay_ports
from harness.isolated_cluster import IS_CONTROL, Cluster, map_parallel, run_main
from harness.load_balancers import ENDPOINT, start_load_balancer

CLIENT_COUNT, TIMEOUT_SECONDS = 12, 2.6 if IS_CONTROL else 2.1
DELAY_SECONDS = 0 if "--no-delay" in sys.argv else TIMEOUT_SECONDS + 0.2


def wait_for_fraction(fraction):
    time.sleep((fraction - time.time()) % 1)


def count_lost_writes(cluster):
    """Return the number of keys that lost their later write."""
    connections = {f"/results/{index}": cluster.open_connection(ENDPOINT, TIMEOUT_SECONDS) for index in range(CLIENT_COUNT)}
    headers = {"user-agent": "program"}
    for path, connection in connections.items():
        connection.connect()
        wait_for_fraction(0.93)
        assert cluster.send_request(ENDPOINT, "GET", path, headers=headers, connection=connection).status == 404

    def write_twice(path):
        status = cluster.send_request(ENDPOINT, "PUT", path, headers=headers, body=b"old", connection=connections[path]).status
        assert status == (0 if DELAY_SECONDS else 200)
        assert cluster.send_request(cluster.endpoints[1], "PUT", path, body=b"new").status == 200

    delay_ports(7, "8443", DELAY_SECONDS * 2000)
    wait_for_fraction(0.01)
    map_parallel(write_twice, connections)
    time.sleep(5)
    responses = [cluster.send_request(cluster.endpoints[2], "GET", path) for path in connections]
    assert {response.status for response in responses} == {200}
    return sum(response.body != b"new" for response in responses)


def main():
    with Cluster("--tls") as cluster:
        cluster.put_objects("results", [])
        start_load_balancer(cluster, "haproxy.cfg")
        lost_count = count_lost_writes(cluster)
        print(f"{lost_count} of {CLIENT_COUNT} abandoned PUTs replaced the later write")
        return lost_count > 0


run_main(main)
