"""After a full restart of the cluster, a proxy that kept running fails listings. --control restarts the proxy too."""

import collections
import re
import time

from harness.isolated_cluster import IS_CONTROL, Cluster, run_main
from harness.proxies import PROXY_ENDPOINT, start_proxy

# The proxy's B-tree needs over 31 blocks for a second level.
OBJECT_COUNT = 500_000


def run_pass(cluster, endpoint):
    """List the bucket, with three attempts for each page, and return the outcome."""
    key_count, query = 0, {"list-type": "2"}
    while True:
        for _ in range(3):
            response = cluster.send_request(endpoint, "GET", "/bench", query, timeout_seconds=10)
            if response.status == 200:
                break
        else:
            return f"failed after {key_count} keys: {response.status} {response.body[:100]}"
        key_count += response.body.count(b"<Key>")
        token = re.search(rb"<NextContinuationToken>([^<]*)", response.body)
        if not token:
            return "complete" if key_count == OBJECT_COUNT else f"{key_count} keys"
        query["continuation-token"] = token[1].decode()


def main():
    with Cluster("--disks-per-node=1") as cluster:
        result = cluster.run_command("bench", "load", f"--dev-dir={cluster.data_directory}", f"--objects={OBJECT_COUNT}", "--tiny")
        assert result.returncode == 0, result.stderr
        proxy = start_proxy(cluster)
        assert run_pass(cluster, PROXY_ENDPOINT) == "complete"
        cluster.dev_process.terminate()
        cluster.dev_process.wait()
        cluster.start_cluster()
        time.sleep(3)
        assert run_pass(cluster, cluster.endpoints[0]) == "complete"
        if IS_CONTROL:
            proxy.terminate()
            proxy.wait()
            proxy = start_proxy(cluster)
        outcomes = collections.Counter(run_pass(cluster, PROXY_ENDPOINT) for _ in range(5))
        panics = [line for line in (cluster.directory / "proxy.log").read_text().splitlines() if "panic" in line]
        print(f"passes: {dict(outcomes)}; proxy exit status {proxy.poll()}; {len(panics)} panics {str(panics[:1])[:600]}")
        return set(outcomes) != {"complete"} or bool(panics)


run_main(main)
