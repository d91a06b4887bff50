"""A PUT over 12 KiB that timed out at a partitioned proxy replaces a later acknowledged PUT.

Default: the proxy's link to the nodes fails for 2.9 s, and its link to the clients for the last 2.6 s of that.
--simultaneous: both links fail at one random instant under load. That hits a PUT in only some rounds.
--control: the default fault with bodies of 12 KiB, which the proxy buffers.
"""

import contextlib
import http.client
import itertools
import subprocess
import sys
import threading
import time

from harness.installed_cluster import Cluster, map_parallel, run_scenario

CLIENT_COUNT, CLIENT_TIMEOUT_SECONDS, PARTITION_SECONDS, ROUND_COUNT = 24, 2, 2.9, 12
# Direct requests come from this address, which no rule affects.
DIRECT_ADDRESS = "127.254.0.1"


def run_nft(commands):
    subprocess.run(["nft", "-f", "-"], input=commands, text=True, check=True)


def drop_proxy_packets(cluster, includes_clients):
    """Drop the packets between the proxy and the nodes, and optionally those between the proxy and its clients."""
    servers = ", ".join(cluster.get_name(index) for index in cluster.nodes + ["proxy"] * includes_clients)
    run_nft(
        f"add rule ip test input ip saddr != {DIRECT_ADDRESS} ip daddr {{ {servers} }} tcp dport {cluster.port} drop\n"
        f"add rule ip test input ip daddr != {DIRECT_ADDRESS} ip saddr {{ {servers} }} tcp sport {cluster.port} drop"
    )


def put_object(cluster, index, key, body):
    """Return the status, or 0 after a timeout. The socket is closed in both cases."""
    target, headers = cluster.sign_request(index, "PUT", f"/data/{key}")
    source = None if index == "proxy" else (DIRECT_ADDRESS, 0)
    connection = http.client.HTTPConnection(cluster.get_name(index), cluster.port, CLIENT_TIMEOUT_SECONDS, source)
    with contextlib.closing(connection), contextlib.suppress(TimeoutError):
        connection.request("PUT", target, body, headers)
        return connection.getresponse().status
    return 0


def run_round(cluster, round_index, body_size, is_staged):
    """Return the keys that were written directly after their PUT through the proxy had timed out."""
    overwritten_keys, has_ended = [], threading.Event()

    def run_client(client_index):
        for sequence in itertools.count():
            key = f"{round_index}/{client_index}/{sequence}"
            if put_object(cluster, "proxy", key, b"o" * body_size) == 0:
                if put_object(cluster, 1, key, b"new") == 200:
                    overwritten_keys.append(key)
                return
            if has_ended.is_set():
                return

    # Fill the proxy's connection pool.
    map_parallel(lambda index: put_object(cluster, "proxy", f"warm/{index}", b"x"), range(400), 64)
    if is_staged:
        drop_proxy_packets(cluster, includes_clients=False)
    clients = [threading.Thread(target=run_client, args=(index,)) for index in range(CLIENT_COUNT)]
    for client in clients:
        client.start()
    time.sleep(0.3)
    drop_proxy_packets(cluster, includes_clients=True)
    time.sleep(PARTITION_SECONDS - 0.3 * is_staged)
    has_ended.set()
    run_nft("flush chain ip test input")
    for client in clients:
        client.join()
    time.sleep(5)
    return overwritten_keys


def check_write_order(is_control):
    run_nft("add table ip test\nadd chain ip test input { type filter hook input priority 0; }")
    subprocess.run(["ip", "link", "set", "lo", "mtu", "1500"], check=True)
    is_staged, total_count = "--simultaneous" not in sys.argv, 0
    if not is_staged:
        subprocess.run(
            ["tc", "qdisc", "add", "dev", "lo", "root", "tbf", "rate", "100mbit", "burst", "32k", "latency", "200ms"], check=True
        )
    with Cluster(4, 1, 4, 1) as cluster:
        cluster.start_service()
        cluster.start_proxy()
        for round_index in range(3 if is_staged else ROUND_COUNT):
            keys = run_round(cluster, round_index, 12 << 10 if is_control else 30 << 10, is_staged)
            responses = [cluster.send_request(2, "GET", f"/data/{key}") for key in keys]
            assert all(response.status == 200 for response in responses)
            lost_count = sum(response.body != b"new" for response in responses)
            print(f"round {round_index}: {lost_count} of {len(keys)} acknowledged PUTs were replaced by an abandoned one")
            if lost_count:
                return True
            total_count += len(keys)
    assert total_count > 0, "no PUT timed out"
    return False


run_scenario(check_write_order)
