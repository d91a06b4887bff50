"""`mc mirror` exits with 0, and leaves an incomplete mirror, if a node is killed while the proxy forwards a listing page.

One of four nodes is killed. The link is limited, so that the kill falls into the page. --control kills no node.
--direct: the client calls a node, and its connection is cut instead.
--diff runs `mc diff` instead.
"""

import pathlib
import random
import subprocess
import sys

from harness.clients import IS_DIRECT, cut_page, find_sending_node, start_client
from harness.isolated_cluster import IS_CONTROL, Cluster, run_main, wait_until
from harness.proxies import PROXY_ENDPOINT, limit_response_rate, start_proxy

KEY_COUNT = 900


def main():
    with Cluster() as cluster:
        cluster.put_objects("results", ["/".join(random.randbytes(120).hex() for _ in range(3)) for _ in range(KEY_COUNT)])
        mirror = cluster.directory / "mirror"
        mirror.mkdir()
        # The setting belongs to this network namespace. It keeps the kernel from buffering the whole page.
        pathlib.Path("/proc/sys/net/ipv4/tcp_wmem").write_text("4096 16384 65536")
        start_proxy(cluster)
        endpoint = cluster.endpoints[0] if IS_DIRECT else PROXY_ENDPOINT
        limit_response_rate("500kbit")
        is_diff = "--diff" in sys.argv
        process = start_client(cluster, endpoint, ["mc", "diff" if is_diff else "mirror", "store/results", "mirror"])
        wait_until(lambda: find_sending_node(cluster, 80_000))
        if not IS_CONTROL:
            cut_page(cluster)
        subprocess.run("tc qdisc del dev lo root".split(), check=True)
        output, error_output = process.communicate(timeout=120)
        actual_count = len(output.splitlines()) if is_diff else len(list(mirror.glob("*/*/*")))
        print(f"exit status {process.returncode}, stderr {error_output[:300]!r}; keys: expected {KEY_COUNT}, actual {actual_count}")
        return process.returncode == 0 and actual_count != KEY_COUNT


run_main(main)
