"""After congestion and then a partition of a proxy, an abandoned PUT replaces a later acknowledged PUT.

One burst of other traffic delays the link from the proxy to the nodes, which raises the retransmission timeout of its pooled connections.
The link is idle again for 2 s. The fault of consistency-1 follows: that link fails for 2.9 s, and the one to the clients for the last 2.6 s.
--control: the same without the burst. --pause: the proxy is also paused for those 2.6 s and 2 s more.
--nat: the abandoned PUTs are small, and the source address of the proxy is translated, as for a container.
"""

import contextlib
import http.client
import re
import signal
import socket
import subprocess
import sys
import threading
import time

from harness.installed_cluster import Cluster, map_parallel, run_scenario

DIRECT_ADDRESS = "127.254.0.1"
SO_SNDBUFFORCE = 32
CLIENT_COUNT, BODY = 24, b"o" * (30 << 10)
ABANDONED_BODY = b"o" * 1000 if "--nat" in sys.argv else BODY
CLIENT_TIMEOUT_SECONDS, PARTITION_SECONDS = 2, 2.9
LINK_BYTES_PER_SECOND = 12_500_000
BURST_SECONDS = (1.3, 1.5, 1.1, 1.7, 1.4)


def run_nft(commands):
    subprocess.run(["nft", "-f", "-"], input=commands, text=True, check=True)


def limit_proxy_link(cluster):
    commands = [
        "ip link set lo mtu 1500",
        "tc qdisc add dev lo root handle 1: htb",
        f"tc class add dev lo parent 1: classid 1:2 htb rate {LINK_BYTES_PER_SECOND}bps quantum 1500",
        "tc qdisc add dev lo parent 1:2 bfifo limit 40000000",
    ]
    for index in cluster.nodes:
        commands.append(
            f"tc filter add dev lo parent 1: protocol ip u32 match ip dst {cluster.get_name(index)}/32 match ip dport {cluster.port} 0xffff flowid 1:2"
        )
    for command in commands:
        subprocess.run(command.split(), check=True)


def send_burst(cluster, burst_seconds):
    """Queue datagrams that occupy the link for burst_seconds."""
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as sender:
        sender.setsockopt(socket.SOL_SOCKET, SO_SNDBUFFORCE, 64 << 20)
        for _ in range(int(burst_seconds * LINK_BYTES_PER_SECOND / 1440)):
            sender.sendto(bytes(1400), (cluster.get_name(0), cluster.port))


def drop_proxy_packets(cluster, indexes):
    """Drop the packets to and from the S3 ports of indexes, except those of direct clients."""
    servers = ", ".join(cluster.get_name(index) for index in indexes)
    run_nft(
        f"add rule ip test input ip saddr != {DIRECT_ADDRESS} ip daddr {{ {servers} }} tcp dport {cluster.port} drop\n"
        f"add rule ip test input ip daddr != {DIRECT_ADDRESS} ip saddr {{ {servers} }} tcp sport {cluster.port} drop"
    )


def put_object(cluster, index, key, body, timeout_seconds=20):
    """Return the status, or 0 after a timeout. The socket is closed in both cases."""
    target, headers = cluster.sign_request(index, "PUT", f"/data/{key}")
    source = None if index == "proxy" else (DIRECT_ADDRESS, 0)
    connection = http.client.HTTPConnection(cluster.get_name(index), cluster.port, timeout_seconds, source)
    with contextlib.closing(connection), contextlib.suppress(TimeoutError):
        connection.request("PUT", target, body, headers)
        return connection.getresponse().status
    return 0


def run_round(cluster, prefix, burst_seconds):
    """Return the number of acknowledged PUTs that were lost."""

    def write_old_then_new(key):
        return put_object(cluster, "proxy", key, ABANDONED_BODY, CLIENT_TIMEOUT_SECONDS) == 0 and put_object(cluster, 1, key, b"new") == 200

    keys = [f"{prefix}/{index}" for index in range(CLIENT_COUNT)]
    for seconds in (0, burst_seconds):
        send_burst(cluster, seconds)
        map_parallel(lambda key: put_object(cluster, "proxy", f"warm/{seconds}/{key}", BODY), keys, CLIENT_COUNT)
    time.sleep(2)
    sockets = subprocess.check_output(["ss", "-tin", "dport", f":{cluster.port}"], text=True)
    drop_proxy_packets(cluster, cluster.nodes)
    threading.Timer(0.3, drop_proxy_packets, (cluster, ["proxy"])).start()
    if "--pause" in sys.argv:
        for seconds, signal_number in ((0.3, signal.SIGSTOP), (PARTITION_SECONDS + 2, signal.SIGCONT)):
            threading.Timer(seconds, cluster.processes["proxy"].send_signal, (signal_number,)).start()
    threading.Timer(PARTITION_SECONDS, run_nft, ("flush chain ip test input",)).start()
    keys = [key for key, is_overwritten in zip(keys, map_parallel(write_old_then_new, keys, CLIENT_COUNT), strict=True) if is_overwritten]
    time.sleep(6)
    responses = [cluster.send_request(2, "GET", f"/data/{key}") for key in keys]
    assert {response.status for response in responses} == {200}
    lost_count = sum(response.body != b"new" for response in responses)
    rto_millis = max(map(int, re.findall(r" rto:(\d+)", sockets)))
    print(f"{burst_seconds=} {rto_millis=}: {lost_count} of {len(keys)} acknowledged PUTs were replaced by an abandoned one")
    return lost_count


def check_write_order(is_control):
    run_nft("add table ip test\nadd chain ip test input { type filter hook input priority 0; }")
    with Cluster(4, 1, 4, 1) as cluster:
        cluster.start_service()
        if "--nat" in sys.argv:
            servers = ", ".join(map(cluster.get_name, cluster.nodes))
            run_nft(
                "add chain ip test postrouting { type nat hook postrouting priority 100; }\n"
                f"add rule ip test postrouting ip saddr != {DIRECT_ADDRESS} ip daddr {{ {servers} }} tcp dport {cluster.port} snat to 127.254.0.2"
            )
        cluster.start_proxy()
        limit_proxy_link(cluster)
        return any(run_round(cluster, index, 0 if is_control else seconds) for index, seconds in enumerate(BURST_SECONDS))


run_scenario(check_write_order)
