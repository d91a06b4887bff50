"""Behind the nginx example, a PUT whose client has timed out and closed replaces a later acknowledged PUT.

The fault is one paused node. With --partition it is packet loss between the clients and the load balancer.
--haproxy uses the other example. --control has no fault.
"""

import contextlib
import os
import signal
import subprocess
import sys
import time

from harness.isolated_cluster import IS_CONTROL, Cluster, map_parallel, run_main
from harness.load_balancers import ENDPOINT, start_load_balancer

IS_PARTITION = "--partition" in sys.argv
CLIENT_TIMEOUT_SECONDS = 5 if IS_PARTITION else 1.5
BODY_SIZES = range(4_000, 12_000, 50) if IS_PARTITION else range(120_000, 248_000, 800)
MAX_ROUNDS = 4


@contextlib.contextmanager
def inject_fault(cluster):
    if IS_CONTROL:
        yield
    elif IS_PARTITION:
        rules = "table ip partition { chain input { type filter hook input priority 0; tcp dport 8443 drop; }; }\n"
        subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)
        yield
        subprocess.run(["nft", "delete", "table", "ip", "partition"], check=True)
        time.sleep(12)  # Covers the retransmissions at about 6.4 s and 13 s.
    else:
        pid = cluster.info["nodes"][3]["pid"]
        os.kill(pid, signal.SIGSTOP)
        try:
            yield
            time.sleep(6)  # Covers the timeout of the preflight request.
        finally:
            os.kill(pid, signal.SIGCONT)


def run_round(cluster, prefix):
    """Return the number of acknowledged PUTs that were lost."""
    connections = {size: cluster.open_connection(ENDPOINT) for size in BODY_SIZES}

    def put_through_balancer(size, body):
        return cluster.send_request(ENDPOINT, "PUT", f"{prefix}{size}", body=body, connection=connections[size]).status

    def read_value(size):
        response = cluster.send_request(cluster.endpoints[0], "GET", f"{prefix}{size}")
        assert response.status == 200, response
        return response.body

    def write_old_then_new(size):
        with contextlib.closing(connections[size]) as connection:
            connection.sock.settimeout(60 if IS_CONTROL else CLIENT_TIMEOUT_SECONDS)
            status = put_through_balancer(size, b"o" * size)
        assert cluster.send_request(cluster.endpoints[0], "PUT", f"{prefix}{size}", body=b"new").status == 200
        return status

    assert set(map_parallel(lambda size: put_through_balancer(size, b"first"), BODY_SIZES, len(BODY_SIZES))) == {200}
    with inject_fault(cluster):
        statuses = map_parallel(write_old_then_new, BODY_SIZES, len(BODY_SIZES))
    lost_sizes = [size for size in BODY_SIZES if read_value(size) != b"new"]
    print(f"{statuses.count(0)} PUTs timed out; {len(lost_sizes)} replaced the later PUT, with the sizes {lost_sizes}")
    if lost_sizes and (log_path := cluster.directory / "access.log").exists():
        print([line for line in log_path.read_text().splitlines() if f"{prefix}{lost_sizes[0]} " in line][-1])
    return len(lost_sizes)


def main():
    subprocess.run(["ip", "link", "set", "lo", "mtu", "1500"], check=True)
    with Cluster("--tls") as cluster:
        start_load_balancer(cluster, "haproxy.cfg" if "--haproxy" in sys.argv else "nginx.conf")
        cluster.put_objects("data", [])
        return any(run_round(cluster, f"/data/{index}/") for index in range(MAX_ROUNDS))


run_main(main)
