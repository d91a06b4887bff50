"""A direct PUT that is cancelled just after its TCP handshake, and whose close is lost, replaces a later acknowledged PUT.

The node is descheduled for about 4 ms, as on a busy machine.
--control: no close is lost. --late-close: the client cancels after 5 ms. --reused: the connection has served a request before.
--proxy: the cancelled PUT goes to a proxy, which is descheduled instead. --pause-nodes: with --proxy, the nodes that it may select are descheduled.
--nat: the source address of the proxy's connections is translated. --balancer: the proxy calls the nodes through HAProxy.
--local: no packet is lost. The client has the proxy's address, and the proxy is descheduled when that client cancels.
--signed-connection: the cancelled PUT has a signed Connection header.
"""

import contextlib
import http.client
import os
import pathlib
import re
import signal
import socket
import subprocess
import sys
import time

from harness.installed_cluster import Cluster, run_scenario

LOSSY_ADDRESS = "127.254.0.1"
BALANCER_ADDRESS = "127.252.0.1:8080"
KEY_COUNT = 600
# A reused port could meet the socket whose close was lost, and its handshake would then need a reset that is lost too.
FIRST_SOURCE_PORT = 20000
OLD_INDEX = "proxy" if "--proxy" in sys.argv else 0
IS_LOCAL = "--local" in sys.argv
PAUSED_INDEXES = (0, 1, 2, 3) if "--pause-nodes" in sys.argv else (OLD_INDEX,)
# A client that closes without reading the probe of a proxy sends a reset.
CLOSE_FLAGS = "(fin | rst)" if OLD_INDEX == "proxy" else "fin"
LOSS_RULES = f"""add table ip test
add chain ip test input {{ type filter hook input priority 0; }}
add rule ip test input ip saddr {LOSSY_ADDRESS} tcp flags & {CLOSE_FLAGS} != 0 numgen random mod 2 == 0 drop"""
NAT_RULES = """add table ip translation
add chain ip translation postrouting {{ type nat hook postrouting priority 100; }}
add rule ip translation postrouting ip saddr 127.0.0.1 tcp dport {port} snat to 127.253.0.1"""


def build_request(cluster, index, key, body):
    signed_headers = {"connection": "keep-alive"} if "--signed-connection" in sys.argv else None
    target, headers = cluster.sign_request(index, "PUT", f"/data/{key}", headers=signed_headers)
    lines = [f"PUT {target} HTTP/1.1", *(f"{name}: {value}" for name, value in headers.items()), f"content-length: {len(body)}", "", body]
    return "\r\n".join(lines).encode()


def read_status(connection):
    with contextlib.closing(http.client.HTTPResponse(connection)) as response:
        response.begin()
        return response.status


def send_signal(cluster, signal_number):
    for index in PAUSED_INDEXES:
        cluster.processes[index].send_signal(signal_number)


def cancel_then_overwrite(cluster, key):
    def open_lossy_connection():
        source_address = cluster.get_name("proxy") if IS_LOCAL else LOSSY_ADDRESS
        return socket.create_connection((cluster.get_name(OLD_INDEX), cluster.port), 20, (source_address, FIRST_SOURCE_PORT + key))

    old_request, new_request, reused = build_request(cluster, OLD_INDEX, key, "old"), build_request(cluster, 1, key, "new"), None
    if "--reused" in sys.argv:
        reused = open_lossy_connection()
        reused.sendall(build_request(cluster, OLD_INDEX, f"other/{key}", ""))
        assert read_status(reused) == 200
    send_signal(cluster, signal.SIGSTOP)
    time.sleep(0.002)
    with reused or open_lossy_connection() as connection:
        connection.sendall(old_request)
        if "--late-close" in sys.argv:
            time.sleep(0.005)
        if IS_LOCAL:
            cluster.processes["proxy"].send_signal(signal.SIGSTOP)
            time.sleep(0.002)
    with socket.create_connection((cluster.get_name(1), cluster.port), 20) as connection:
        connection.sendall(new_request)
        time.sleep(0.002)
        send_signal(cluster, signal.SIGCONT)
        assert read_status(connection) == 200
    if IS_LOCAL:
        cluster.processes["proxy"].send_signal(signal.SIGCONT)


def start_balancer(cluster):
    """Start the example of HAProxy without TLS, and return its endpoint."""
    text = pathlib.Path(os.environ["SHARDWALK_SOURCE"], "packaging/examples/haproxy.cfg").read_text()
    text = re.sub(r"bind :443 .*", f"bind {BALANCER_ADDRESS}", text).replace("ssl verify required ca-file /etc/shardwalk/ca.crt ", "")
    text = re.sub(r"store0(\d):9000", lambda match: f"{cluster.get_name(int(match[1]) - 1)}:{cluster.port}", text)
    (cluster.directory / "haproxy.cfg").write_text(text)
    cluster.processes["balancer"] = subprocess.Popen("haproxy -db -n 200 -f haproxy.cfg".split(), cwd=cluster.directory)
    time.sleep(1)
    return f"http://{BALANCER_ADDRESS}"


def check_write_order(is_control):
    if not is_control:
        subprocess.run(["nft", "-f", "-"], input=LOSS_RULES, text=True, check=True)
    with Cluster(4, 1, 4, 1) as cluster:
        cluster.start_service()
        if "--nat" in sys.argv:
            subprocess.run(["nft", "-f", "-"], input=NAT_RULES.format(port=cluster.port), text=True, check=True)
        if "--balancer" in sys.argv:
            cluster.start_proxy(start_balancer(cluster))
        elif OLD_INDEX == "proxy":
            cluster.start_proxy()
        time.sleep(3)
        for key in range(KEY_COUNT):
            cancel_then_overwrite(cluster, key)
            time.sleep(0.01)
        time.sleep(3)
        bodies = [cluster.send_request(2, "GET", f"/data/{key}").body for key in range(KEY_COUNT)]
        assert set(bodies) <= {b"old", b"new"}
        print(f"{bodies.count(b'old')} of {KEY_COUNT} acknowledged PUTs were replaced by a cancelled one")
        return b"old" in bodies


run_scenario(check_write_order)
