"""Large pages must succeed while the queue of listings drains well within its 5 s. --control uses pages below 384 KiB.

A delay between the nodes gives the pollers' listings a fixed duration, so the queue's wait does not depend on this machine's speed.
"""

import collections
import concurrent.futures
import http.client
import multiprocessing
import statistics
import time

from harness.installed_cluster import Cluster, map_parallel, run_scenario
from harness.tcp_relays import Network

GATEWAY_INDEX, DELAY_SECONDS = 4, 1
POLLER_COUNT, LISTER_COUNT = 1400, 200


def start_listers(cluster, query, worker_count, duration):
    """Return a connection that receives the status and latency of every request."""
    receiver, sender = multiprocessing.Pipe(False)
    deadline, samples = time.monotonic() + duration, []

    def run_worker(_):
        connection = http.client.HTTPConnection(cluster.get_name(GATEWAY_INDEX), cluster.port, timeout=60)
        while (start_time := time.monotonic()) < deadline:
            target, headers = cluster.sign_request(GATEWAY_INDEX, "GET", "/data", {"list-type": "2", **query})
            connection.request("GET", target, None, headers)
            response = connection.getresponse()
            response.read()
            samples.append((response.status, time.monotonic() - start_time))

    def run_workers():
        with concurrent.futures.ThreadPoolExecutor(worker_count) as executor:
            list(executor.map(run_worker, range(worker_count)))
        sender.send(samples)

    multiprocessing.get_context("fork").Process(target=run_workers, daemon=True).start()
    sender.close()
    return receiver


def read_success_ratio(name, receiver):
    statuses, latencies = zip(*receiver.recv(), strict=True)
    print(f"{name}: {dict(collections.Counter(statuses))}, median {statistics.median(latencies):.1f} s, maximum {max(latencies):.1f} s")
    return statuses.count(200) / len(statuses)


def check_large_pages(is_control):
    with Cluster(4, disk_count=1, set_size=4, parity=1, gateway_count=1) as cluster:
        network = Network(cluster)
        cluster.start_service()
        paths = [f"/data/{'d' * (100 if is_control else 1000)}/{index:04}" for index in range(3200)]
        assert set(map_parallel(lambda path: cluster.send_request(0, "PUT", path, body=b"x").status, paths, 32)) == {200}
        page_query = {}
        for _ in range(2):
            page_query = {"continuation-token": cluster.list_page(GATEWAY_INDEX, "data", page_query)[1]}
        for query in [page_query, {"max-keys": "1"}] * 20:  # The gateway learns both page sizes.
            cluster.list_page(GATEWAY_INDEX, "data", query)
        network.set_delay([GATEWAY_INDEX], cluster.storage_nodes, DELAY_SECONDS)
        read_success_ratio("warm-up", start_listers(cluster, {"max-keys": "1"}, 8, 12))
        pollers = start_listers(cluster, {"max-keys": "1"}, POLLER_COUNT, 38)
        time.sleep(6)
        page_ratio = read_success_ratio("full pages", start_listers(cluster, page_query, LISTER_COUNT, 25))
        poller_ratio = read_success_ratio("pollers", pollers)
        assert poller_ratio > 0.95, f"{poller_ratio=}: the queue of listings is itself overloaded"
        return page_ratio < 0.99


run_scenario(check_large_pages)
