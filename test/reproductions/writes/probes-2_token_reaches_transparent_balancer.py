"""Without TLS, a node sends the token of a relayed probe to a transparent HAProxy ("source 0.0.0.0 usesrc client"), which answers 502.

The proxy runs in a second network namespace. One client overwrites one key sequentially.
--control: HAProxy keeps only the client's IP address ("usesrc clientip"), not its port. --no-forwarded-for: it adds no X-Forwarded-For.
"""

import collections
import os
import pathlib
import re
import subprocess
import sys
import time

from harness.isolated_cluster import BINARY, IS_CONTROL, Cluster, run_main, wait_until

PROXY_ENDPOINT = "http://10.9.0.2:8900"


def start_balancer(cluster):
    text = pathlib.Path(os.environ["SHARDWALK_SOURCE"], "packaging/examples/haproxy.cfg").read_text()
    text = re.sub(r"bind :443 .*", "bind 10.9.0.1:8080", text).replace("ssl verify required ca-file /etc/shardwalk/ca.crt ", "")
    text = text.replace(
        "    balance leastconn", f"    balance leastconn\n    source 0.0.0.0 usesrc {'clientip' if IS_CONTROL else 'client'}"
    )
    text = re.sub(r"store0(\d):9000", lambda match: cluster.endpoints[int(match[1]) - 1].removeprefix("http://"), text)
    if "--no-forwarded-for" in sys.argv:
        text = text.replace("option forwardfor", "")
    (cluster.directory / "haproxy.cfg").write_text(text)
    cluster.start_process("haproxy -db -n 200 -f haproxy.cfg".split(), "haproxy")
    wait_until(lambda: subprocess.check_output("ss -Hltn sport = :8080".split()), 10)


def main():
    with Cluster() as cluster:
        cluster.put_objects("results", [])
        holder = cluster.start_process("unshare --net sleep 170".split(), "namespace")
        time.sleep(0.3)
        enter = f"nsenter --net --target {holder.pid}"
        for command in (
            f"ip link add outer type veth peer name inner netns {holder.pid}",
            "ip address add 10.9.0.1/24 dev outer",
            "ip link set outer up",
            f"{enter} ip address add 10.9.0.2/24 dev inner",
            f"{enter} ip link set inner up",
            f"{enter} ip link set lo up",
            "ip route add local default dev lo table 7",
            "ip rule add pref 10 ipproto tcp sport 9000-9003 lookup 7",
        ):
            subprocess.run(command.split(), check=True)
        start_balancer(cluster)
        cluster.start_process(
            [*enter.split(), BINARY, "proxy", "--endpoints", "http://10.9.0.1:8080", "--listen", "10.9.0.2:8900"],
            "proxy",
            env=cluster.get_environment(),
        )
        wait_until(lambda: cluster.send_request(PROXY_ENDPOINT, "GET", "/").status == 200, 15)
        responses = [cluster.send_request(PROXY_ENDPOINT, "PUT", "/results/status", body=b"x" * 20000) for _ in range(12)]
        print(
            collections.Counter(response.status for response in responses),
            next((response.body for response in responses if response.status != 200), ""),
        )
        return any(response.status != 200 for response in responses)


run_main(main)
