"""Proxies, access keys and link shaping for an isolated_cluster.Cluster."""

import json
import re
import subprocess

from harness.isolated_cluster import BINARY, wait_until

PROXY_ENDPOINT = "http://127.0.0.1:8900"


def start_proxy(cluster, *flags):
    command = [BINARY, "proxy", "--endpoints", ",".join(cluster.endpoints), *flags]
    process = cluster.start_process(command, "proxy", env=cluster.get_environment())
    wait_until(lambda: cluster.send_request(PROXY_ENDPOINT, "GET", "/").status == 200)
    return process


def run_key_command(cluster, *arguments):
    """Run "key add" or "key rotate", and return the access key and its secret."""
    result = cluster.run_command("key", *arguments, "--json", f"--cluster={cluster.data_directory}/cluster.toml")
    assert result.returncode == 0, result.stderr
    key = json.loads(result.stdout)
    return key["access_key"], key["secret_key"]


def limit_response_rate(rate, port_and_mask="9000 0xfffc", queue_bytes=30000):
    """Limit the responses of the ports in port_and_mask, together, to rate. Calls between nodes are unaffected."""
    for command in (
        "ip link set lo mtu 1500",
        "tc qdisc add dev lo root handle 1: htb",
        f"tc class add dev lo parent 1: classid 1:2 htb rate {rate} quantum 1500",
        f"tc qdisc add dev lo parent 1:2 bfifo limit {queue_bytes}",
        f"tc filter add dev lo parent 1: protocol ip u32 match ip sport {port_and_mask} flowid 1:2",
    ):
        subprocess.run(command.split(), check=True)


def get_response_bytes():
    """Return the bytes that have passed the limit of limit_response_rate."""
    statistics = subprocess.check_output(["tc", "-s", "class", "show", "dev", "lo"], text=True)
    return int(re.search(r"Sent (\d+)", statistics)[1])
