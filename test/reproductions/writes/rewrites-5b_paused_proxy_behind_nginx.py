"""A proxy calls the nginx example. The packet that lets a PUT commit is lost once, and the proxy is paused until its kernel has sent it again.

Meanwhile the client times out and writes its key again. A route's rto_min stands for the congestion that raises the retransmission timeout.
--control: no pause.
"""

import contextlib
import re
import signal
import subprocess
import time

from harness.isolated_cluster import BINARY, IS_CONTROL, Cluster, run_main, wait_until
from harness.load_balancers import ENDPOINT, start_load_balancer
from harness.proxies import PROXY_ENDPOINT

PATH, ABANDONED_BODY, RETRANSMISSION_SECONDS = "/data/key", b"o" * 600_000, 4
# That packet is the ticket, which follows a response. For a proxy of 0.3.2 it is the last byte, which follows a
# TLS record of 23 or 30 bytes. The IP and TCP headers have 52 bytes.
RULESET = """table ip test {
set ending { type inet_service; flags dynamic; }
set answered { type inet_service; flags dynamic; }
chain input {
type filter hook input priority 0
tcp dport 8443 ip length 74-82 add @ending { tcp sport }
tcp dport 8443 ip length 53 tcp sport @ending counter drop
tcp sport 8443 ip length > 100 add @answered { tcp dport }
tcp dport 8443 ip length > 100 tcp sport @answered counter drop
}
}
"""


def run_program(command, input_text=None):
    return subprocess.run(command.split(), input=input_text, text=True, check=True, capture_output=True).stdout


def main():
    with Cluster("--tls") as cluster:
        start_load_balancer(cluster, "nginx.conf")
        cluster.put_objects("data", [])
        run_program(
            f"ip route change table local local 127.0.0.1 dev lo proto kernel scope host src 127.0.0.1 rto_min {RETRANSMISSION_SECONDS}s"
        )
        environment = {**cluster.get_environment(), "AWS_CA_BUNDLE": str(cluster.directory / "s3.crt")}
        proxy = cluster.start_process([BINARY, "proxy", "--endpoints", ENDPOINT], "proxy", env=environment)
        wait_until(lambda: cluster.send_request(PROXY_ENDPOINT, "PUT", PATH, body=b"first").status == 200)
        time.sleep(1)
        target, headers = cluster.sign_request(PROXY_ENDPOINT, "PUT", PATH, headers={"content-length": str(len(ABANDONED_BODY))})
        with contextlib.closing(cluster.open_connection(PROXY_ENDPOINT)) as connection:
            connection.request("PUT", target, ABANDONED_BODY[:-100], headers)
            time.sleep(0.3)
            run_program("nft -f -", RULESET)
            connection.send(ABANDONED_BODY[-100:])
            wait_until(lambda: re.search("packets [1-9]", run_program("nft list ruleset")), 10)
            if not IS_CONTROL:
                proxy.send_signal(signal.SIGSTOP)
            time.sleep(1.5)
        assert cluster.send_request(cluster.endpoints[0], "PUT", PATH, body=b"new").status == 200
        run_program("nft flush ruleset")
        time.sleep(RETRANSMISSION_SECONDS + 3)
        proxy.send_signal(signal.SIGCONT)
        response = cluster.send_request(cluster.endpoints[0], "GET", PATH)
        assert response.status == 200
        print(
            f"the key has {len(response.body)} bytes;",
            *[line for line in (cluster.directory / "access.log").read_text().splitlines() if PATH in line],
        )
        return response.body != b"new"


run_main(main)
