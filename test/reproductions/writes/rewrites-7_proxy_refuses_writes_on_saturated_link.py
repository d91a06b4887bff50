"""Small PUTs that saturate the link from a proxy to healthy nodes get 503.

--control: the clients call the nodes directly, through the same link.
"""

import collections
import contextlib
import subprocess
import time

from harness.isolated_cluster import IS_CONTROL, Cluster, map_parallel, run_main
from harness.proxies import PROXY_ENDPOINT, start_proxy

CLIENT_COUNT = 256  # The default of s5cmd.
BODY = bytes(8000)


def limit_request_rate():
    """Limit the requests to the S3 ports 9000 to 9007 to 20 Mbit/s, with a queue of 40 ms."""
    for command in (
        "tc qdisc add dev lo root handle 1: htb",
        "tc class add dev lo parent 1: classid 1:2 htb rate 20mbit quantum 1500",
        "tc qdisc add dev lo parent 1:2 bfifo limit 100000",
        "tc filter add dev lo parent 1: protocol ip u32 match ip dport 9000 0xfff8 flowid 1:2",
    ):
        subprocess.run(command.split(), check=True)


def main():
    subprocess.run(["ip", "link", "set", "lo", "mtu", "1500", "gso_max_size", "1500", "gso_max_segs", "1"], check=True)
    with Cluster() as cluster:
        cluster.put_objects("data", [])
        start_proxy(cluster)
        # Fill the connection pool, as in a proxy that has been in use.
        map_parallel(lambda index: cluster.send_request(PROXY_ENDPOINT, "PUT", f"/data/warm/{index}", body=BODY), range(2000), CLIENT_COUNT)
        limit_request_rate()
        deadline = time.monotonic() + 10

        def run_client(index):
            endpoint, statuses = cluster.endpoints[index % 4] if IS_CONTROL else PROXY_ENDPOINT, collections.Counter()
            with contextlib.closing(cluster.open_connection(endpoint)) as connection:
                while time.monotonic() < deadline:
                    statuses[
                        cluster.send_request(endpoint, "PUT", f"/data/{index}/{statuses.total()}", body=BODY, connection=connection).status
                    ] += 1
            return statuses

        statuses = sum(map_parallel(run_client, range(CLIENT_COUNT), CLIENT_COUNT), collections.Counter())
        print(statuses)
        return statuses[200] < 0.99 * statuses.total()


run_main(main)
