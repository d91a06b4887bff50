"""Pages without a token must keep using their barrier after a sudden rise of the latency. --control adds no latency."""

import collections
import re
import time
import urllib.request

from harness.installed_cluster import Cluster, map_parallel, run_scenario
from harness.tcp_relays import Network

NODE_COUNT, GATEWAY_INDEX = 4, 4
DELAY_SECONDS, POLLER_COUNT = 1, 500


def read_metrics(cluster):
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    text = opener.open(f"http://{cluster.get_name(GATEWAY_INDEX)}:{cluster.port + 2}/metrics").read().decode()
    return re.findall(r"^shardwalk_(.*(?:feed_unavailable|round_trip_seconds).*)", text, re.MULTILINE)


def check_pollers(is_control):
    with Cluster(NODE_COUNT, disk_count=1, set_size=NODE_COUNT, parity=NODE_COUNT // 4, gateway_count=1) as cluster:
        network = Network(cluster)
        cluster.start_service()
        cluster.put_objects(0, "data", [f"{index:04}" for index in range(POLLER_COUNT)])

        def poll_bucket(index):
            start_time = time.monotonic()
            response = cluster.send_request(
                GATEWAY_INDEX, "GET", "/data", {"list-type": "2", "max-keys": "10", "start-after": f"{index:04}"}
            )
            return response.status, response.headers.get("X-Shardwalk-List-Source"), time.monotonic() - start_time

        assert [poll_bucket(index) for index in range(40)][-1][1] == "cache"
        network.set_delay([GATEWAY_INDEX], cluster.nodes, 0 if is_control else DELAY_SECONDS)
        statuses, sources, latencies = zip(*map_parallel(poll_bucket, range(POLLER_COUNT), POLLER_COUNT), strict=True)
        print(
            dict(collections.Counter(statuses)),
            dict(collections.Counter(sources)),
            f"maximum {max(latencies):.1f} s",
            read_metrics(cluster),
        )
        return statuses.count(200) < 0.99 * POLLER_COUNT or max(latencies) > 10 * DELAY_SECONDS


run_scenario(check_pollers)
