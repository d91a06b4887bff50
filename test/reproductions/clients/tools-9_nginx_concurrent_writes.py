"""Behind the nginx example, a write fails if the mark of a stopped node expires after its preflight. --control stops no node."""

import collections
import concurrent.futures
import os
import signal
import time

from harness.isolated_cluster import IS_CONTROL, Cluster, run_main, wait_until
from harness.load_balancers import ENDPOINT, start_load_balancer

CLIENT_COUNT, DURATION_SECONDS = 32, 40


def write_repeatedly(cluster, index):
    statuses, deadline = collections.Counter(), time.monotonic() + DURATION_SECONDS
    while time.monotonic() < deadline:
        statuses[cluster.send_request(ENDPOINT, "PUT", f"/data/a//{index}", body=b"value").status] += 1
    return statuses


def main():
    with Cluster("--tls") as cluster, concurrent.futures.ThreadPoolExecutor(CLIENT_COUNT) as executor:
        start_load_balancer(cluster, "nginx.conf")
        cluster.put_objects("data", [])
        if not IS_CONTROL:
            pid = cluster.info["nodes"][3]["pid"]
            os.kill(pid, signal.SIGTERM)
            wait_until(lambda: not os.path.exists(f"/proc/{pid}"))
        statuses = sum(executor.map(lambda index: write_repeatedly(cluster, index), range(CLIENT_COUNT)), collections.Counter())
        print("statuses:", dict(statuses))
        assert statuses[200] > 0
        return statuses[502] > 0


run_main(main)
