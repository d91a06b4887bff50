"""A recursive "mc mv" exits with 0 although the deletes of its sources failed, so each object is stored twice.

The access key may write the whole bucket, but not delete. --control uses the root key.
"""

import subprocess

from harness.clients import get_client_environment, list_keys
from harness.isolated_cluster import IS_CONTROL, Cluster, run_main
from harness.proxies import run_key_command


def main():
    with Cluster() as cluster:
        endpoint = cluster.endpoints[0]
        cluster.put_objects("results", [f"incoming/{index}" for index in range(20)])
        access_key, secret_key = cluster.root_key if IS_CONTROL else run_key_command(cluster, "add", "--read-write=results", "--no-delete")
        environment = {
            **get_client_environment(cluster, endpoint),
            "MC_HOST_store": endpoint.replace("://", f"://{access_key}:{secret_key}@"),
        }
        command = ["mc", "mv", "--recursive", "store/results/incoming/", "store/results/archive/"]
        result = subprocess.run(command, env=environment, stdin=subprocess.DEVNULL, capture_output=True, text=True, timeout=100)
        keys = list_keys(cluster, "results", endpoint)
        source_count = sum(key.startswith("incoming/") for key in keys)
        print(f"exit status {result.returncode}, {source_count} sources, {len(keys) - source_count} copies, stderr {result.stderr[:150]!r}")
        return result.returncode == 0 and source_count > 0


run_main(main)
