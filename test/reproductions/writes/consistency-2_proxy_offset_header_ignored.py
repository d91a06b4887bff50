"""A DELETE that timed out at a partitioned proxy destroys a later acknowledged PUT, because the node ignores the proxy's offset header.

The proxy's link to the nodes fails for 2.9 s, and its link to the clients for the last 2.6 s of that.
Default: the first link fails after the SYN and SYN-ACK of new connections.
--nat: the connections are pooled, and their source address is translated, as for a container.
--control: the connections are pooled, without translation.
"""

import contextlib
import http.client
import subprocess
import sys
import threading
import time

from harness.installed_cluster import Cluster, map_parallel, run_scenario

CLIENT_COUNT, CLIENT_TIMEOUT_SECONDS, ROUND_COUNT = 24, 2, 3
# Direct requests come from this address, which no rule affects.
DIRECT_ADDRESS = "127.254.0.1"


def run_nft(commands):
    subprocess.run(["nft", "-f", "-"], input=commands, text=True, check=True)


def format_packet_match(cluster, indexes):
    return f"ip saddr != {DIRECT_ADDRESS} ip daddr {{ {', '.join(map(cluster.get_name, indexes))} }} tcp dport {cluster.port}"


def send_write(cluster, index, method, key, body=None):
    """Return the status, or 0 after a timeout. The socket is closed in both cases."""
    target, headers = cluster.sign_request(index, method, f"/data/{key}")
    source = None if index == "proxy" else (DIRECT_ADDRESS, 0)
    connection = http.client.HTTPConnection(cluster.get_name(index), cluster.port, CLIENT_TIMEOUT_SECONDS, source)
    with contextlib.closing(connection), contextlib.suppress(TimeoutError):
        connection.request(method, target, body, headers)
        return connection.getresponse().status
    return 0


def run_round(cluster, round_index, is_pooled):
    """Return the keys that were written directly after their DELETE through the proxy had timed out or got 503."""
    written_keys = []

    def run_client(key):
        if send_write(cluster, "proxy", "DELETE", key) in (0, 503) and send_write(cluster, 1, "PUT", key, b"new") == 200:
            written_keys.append(key)

    cluster.start_proxy()
    if is_pooled:
        map_parallel(lambda index: send_write(cluster, "proxy", "PUT", f"warm/{index}", b"x"), range(400), 64)
    run_nft(f"add rule ip test input {format_packet_match(cluster, cluster.nodes)} {'' if is_pooled else 'tcp flags & syn == 0'} drop")
    clients = [threading.Thread(target=run_client, args=(f"{round_index}/{index}",)) for index in range(CLIENT_COUNT)]
    for client in clients:
        client.start()
    time.sleep(0.3)
    run_nft(f"add rule ip test input {format_packet_match(cluster, ['proxy'])} drop")
    time.sleep(2.6)
    run_nft("flush chain ip test input")
    for client in clients:
        client.join()
    time.sleep(5)
    cluster.stop_nodes("proxy")
    return written_keys


def check_write_order(is_control):
    uses_nat, total_count = "--nat" in sys.argv and not is_control, 0
    run_nft("add table ip test\nadd chain ip test input { type filter hook input priority 0; }")
    with Cluster(4, 1, 4, 1) as cluster:
        cluster.start_service()
        if uses_nat:
            run_nft(
                "add chain ip test postrouting { type nat hook postrouting priority 100; }\n"
                f"add rule ip test postrouting {format_packet_match(cluster, cluster.nodes)} snat to 127.254.0.2"
            )
        for round_index in range(ROUND_COUNT):
            keys = run_round(cluster, round_index, is_control or uses_nat)
            missing_count = sum(cluster.send_request(2, "GET", f"/data/{key}").status == 404 for key in keys)
            print(f"round {round_index}: {missing_count} of {len(keys)} acknowledged PUTs were destroyed by an abandoned DELETE")
            if missing_count:
                return True
            total_count += len(keys)
    assert total_count > 0, "no DELETE failed"
    return False


run_scenario(check_write_order)
