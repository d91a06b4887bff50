"""DuckDB reads objects twice, and exits with 0, if a node is killed while the proxy forwards a listing page.

One of four nodes is killed. The link is limited, so that the kill falls into the page. --control kills no node.
--direct: the client calls a node, and its connection is cut instead.
"""

import pathlib
import random
import subprocess

from harness.clients import IS_DIRECT, cut_page, find_sending_node, start_client
from harness.isolated_cluster import IS_CONTROL, Cluster, run_main, wait_until
from harness.proxies import PROXY_ENDPOINT, limit_response_rate, start_proxy

KEY_COUNT = 1000


def main():
    with Cluster() as cluster:
        cluster.put_objects("results", [f"run/{index:04}-{random.randbytes(200).hex()}.txt" for index in range(KEY_COUNT)])
        # The setting belongs to this network namespace. It keeps the kernel from buffering the whole page.
        pathlib.Path("/proc/sys/net/ipv4/tcp_wmem").write_text("4096 16384 65536")
        start_proxy(cluster)
        endpoint = cluster.endpoints[0] if IS_DIRECT else PROXY_ENDPOINT
        limit_response_rate("500kbit")
        access_key, secret_key = cluster.root_key
        script = f"""SET autoinstall_known_extensions = false; LOAD httpfs; SET threads = 4;
            CREATE SECRET (TYPE s3, KEY_ID '{access_key}', SECRET '{secret_key}', ENDPOINT '{endpoint.removeprefix("http://")}', USE_SSL false, URL_STYLE 'path');
            SELECT count(*), count(DISTINCT file) FROM glob('s3://results/**');"""
        process = start_client(cluster, endpoint, ["duckdb", "-unsigned", "-bail", "-csv", "-noheader", "-c", script])
        if not IS_CONTROL:
            wait_until(lambda: find_sending_node(cluster, 80_000))
            cut_page(cluster)
        subprocess.run("tc qdisc del dev lo root".split(), check=True)
        output, error_output = process.communicate(timeout=120)
        counts = output.decode().split()[-1]
        print(
            f"exit status {process.returncode}, stderr {error_output[:300]!r}; files and distinct files: expected {KEY_COUNT},{KEY_COUNT}, actual {counts}"
        )
        return process.returncode == 0 and counts != f"{KEY_COUNT},{KEY_COUNT}"


run_main(main)
