"""Uploads saturate the link from a proxy to the nodes, and the proxy resets its own connections, so that remote clients get 503.

Four remote clients share each key. No packet is lost.
--control, --local: the clients have the proxy's address. --direct: they call a node over the same link. --new-keys: each PUT has a new key.
--bursts: the clients start together every 2 s, so that the queue grows quickly. Any reset then counts, and no refusal by a node.
"""

import collections
import re
import subprocess
import sys
import time

from harness.isolated_cluster import BINARY, IS_CONTROL, Cluster, map_parallel, run_main, wait_until

CLIENT_COUNT, BODY, DURATION_SECONDS = 200, bytes(14_000), 20


def main():
    with Cluster() as cluster:
        cluster.put_objects("results", [])
        for command in (
            "ip link set lo mtu 1500 gso_max_segs 1",
            "tc qdisc add dev lo root handle 1: htb",
            "tc class add dev lo parent 1: classid 1:2 htb rate 20mbit quantum 1500",
            "tc qdisc add dev lo parent 1:2 bfifo limit 40000000",
            "tc filter add dev lo parent 1: protocol ip u32 match ip dport 9000 0xfffc flowid 1:2",
        ):
            subprocess.run(command.split(), check=True)
        address = "127.0.0.1:8900" if IS_CONTROL or "--local" in sys.argv else "127.0.0.2:8900"
        cluster.start_process(
            [BINARY, "proxy", "--endpoints", ",".join(cluster.endpoints), "--listen", address], "proxy", env=cluster.get_environment()
        )
        wait_until(lambda: cluster.send_request(f"http://{address}", "GET", "/").status == 200)
        address = "127.0.0.1:9000" if "--direct" in sys.argv else address
        responses, deadline = [], time.monotonic() + DURATION_SECONDS

        def put_objects(client_index):
            while time.monotonic() < deadline:
                if "--bursts" in sys.argv:
                    time.sleep(-time.monotonic() % 2)
                suffix = len(responses) if "--new-keys" in sys.argv else "status"
                responses.append(cluster.send_request(f"http://{address}", "PUT", f"/results/{client_index // 4}/{suffix}", body=BODY))

        map_parallel(put_objects, range(CLIENT_COUNT), CLIENT_COUNT)
        statistics = subprocess.check_output(["tc", "-s", "qdisc", "show", "dev", "lo"], text=True)
        statuses = collections.Counter(response.status for response in responses)
        print(
            statuses,
            re.search(r"dropped \d+", statistics)[0],
            collections.Counter(
                re.sub(rb"\d+|.*<Message>|</Message>.*", b"", response.body, flags=re.DOTALL)
                for response in responses
                if response.status != 200
            ),
        )
        if "--bursts" in sys.argv:
            return statuses[200] < 0.9 * len(responses) or any(
                response.status != 200 and b"The request was delayed" not in response.body for response in responses
            )
        return statuses[200] < 0.99 * len(responses)


run_main(main)
