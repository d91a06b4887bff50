"""`s5cmd cat` prints truncated content and exits with 0 if a download is cut short.

One of four nodes is killed during a download through the proxy. --stall injects no fault: the consumer of
the pipe stalls for 150 s, so the node closes the download. --control omits the kill or the stall.
"""

import hashlib
import random
import sys
import time

from harness.clients import find_sending_node, kill_node, start_client
from harness.isolated_cluster import IS_CONTROL, Cluster, run_main, wait_until
from harness.proxies import PROXY_ENDPOINT, start_proxy

KILLS_NODE = "--stall" not in sys.argv
STALL_SECONDS = 150


def main():
    with Cluster() as cluster:
        expected = random.Random(1).randbytes(45 << 20)
        cluster.put_objects("results", [])
        assert cluster.send_request(cluster.endpoints[0], "PUT", "/results/reads", body=expected).status == 200
        if KILLS_NODE:
            start_proxy(cluster)
        process = start_client(cluster, PROXY_ENDPOINT if KILLS_NODE else cluster.endpoints[0], ["s5cmd", "cat", "s3://results/reads"])
        actual = process.stdout.read(1 << 20)
        if KILLS_NODE and not IS_CONTROL:
            wait_until(lambda: find_sending_node(cluster, 1 << 20))
            time.sleep(1)
            kill_node(find_sending_node(cluster, 1 << 20))
        elif not IS_CONTROL:
            time.sleep(STALL_SECONDS)
        actual += process.stdout.read()
        print(f"exit status {process.wait(60)}, stderr {process.stderr.read()!r}")
        for name, content in (("expected", expected), ("actual", actual)):
            print(f"{name}: {len(content)} bytes, MD5 {hashlib.md5(content).hexdigest()}")
        return process.returncode == 0 and actual != expected


run_main(main)
