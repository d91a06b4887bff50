"""Behind the nginx example, writes keep failing while one node is stopped. --control stops no node."""

import collections
import os
import signal
import time

from harness.isolated_cluster import IS_CONTROL, Cluster, run_main, wait_until
from harness.load_balancers import ENDPOINT, start_load_balancer

WRITE_COUNT, WRITE_INTERVAL_SECONDS = 100, 0.25


def main():
    with Cluster("--tls") as cluster:
        start_load_balancer(cluster, "nginx.conf")
        cluster.put_objects("data", [])
        if not IS_CONTROL:
            pid = cluster.info["nodes"][3]["pid"]
            os.kill(pid, signal.SIGTERM)
            wait_until(lambda: not os.path.exists(f"/proc/{pid}"))
        statuses = collections.Counter()
        for _ in range(WRITE_COUNT):
            time.sleep(WRITE_INTERVAL_SECONDS)
            statuses[cluster.send_request(ENDPOINT, "PUT", "/data/key", body=b"value").status] += 1
        print("statuses:", dict(statuses))
        return statuses[200] < 0.99 * WRITE_COUNT


run_main(main)
