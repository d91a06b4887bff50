"""Behind the HAProxy example, a PUT that timed out during a partition creates its key after an acknowledged DELETE.

The partition lasts 45 s, and spans a purge of tombstones at the default settings. --control postpones the purge. --nginx uses the other example.
"""

import contextlib
import subprocess
import sys
import time

from harness.isolated_cluster import IS_CONTROL, Cluster, map_parallel, run_main
from harness.load_balancers import ENDPOINT, start_load_balancer

# The partitions of the groups start at different times, so that some span a purge.
GROUP_COUNT, GROUP_INTERVAL_SECONDS, KEYS_PER_GROUP = 7, 10, 4
CLIENT_TIMEOUT_SECONDS, PARTITION_SECONDS = 3, 45


def run_group(cluster, group):
    """Return the number of deleted keys that exist after the partition."""
    time.sleep(group * GROUP_INTERVAL_SECONDS)
    paths = [f"/data/{group}/{index}" for index in range(KEYS_PER_GROUP)]
    connections = {path: cluster.open_connection(ENDPOINT, CLIENT_TIMEOUT_SECONDS) for path in paths}
    for path in paths * 5:
        assert cluster.send_request(ENDPOINT, "PUT", f"{path}.other", body=b"value", connection=connections[path]).status == 200
    ports = ",".join(str(connection.sock.getsockname()[1]) for connection in connections.values())
    rules = (
        f"table ip group{group} {{ chain input {{ type filter hook input priority 0; tcp sport {{ {ports} }} tcp dport 8443 drop; }}; }}\n"
    )
    subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)

    def put_then_delete(path):
        with contextlib.closing(connections[path]) as connection:
            assert cluster.send_request(ENDPOINT, "PUT", path, body=b"abandoned", connection=connection).status == 0
        assert cluster.send_request(cluster.endpoints[0], "DELETE", path).status == 204
        assert cluster.send_request(cluster.endpoints[0], "GET", path).status == 404

    map_parallel(put_then_delete, paths)
    time.sleep(PARTITION_SECONDS - CLIENT_TIMEOUT_SECONDS)
    subprocess.run(["nft", "delete", "table", "ip", f"group{group}"], check=True)
    time.sleep(15)  # Covers the retransmission at about 53 s.
    return sum(cluster.send_request(cluster.endpoints[0], "GET", path).status == 200 for path in paths)


def main():
    with Cluster("--tls", *(["--maintenance-purge-interval=1h"] if IS_CONTROL else [])) as cluster:
        start_load_balancer(cluster, "nginx.conf" if "--nginx" in sys.argv else "haproxy.cfg")
        cluster.put_objects("data", [])
        counts = map_parallel(lambda group: run_group(cluster, group), range(GROUP_COUNT))
        print(f"deleted keys that exist, of {KEYS_PER_GROUP} in each group: {counts}")
        return any(counts)


run_main(main)
