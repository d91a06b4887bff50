"""PUTs through a proxy get 503 if its link to healthy nodes has a long queue, although no packet is lost.

--control: the clients call a node directly, over the same link.
"""

import collections
import re
import subprocess
import time

from harness.installed_cluster import Cluster, map_parallel, run_scenario

CLIENT_COUNT, BODY = 256, bytes(8000)
DURATION_SECONDS = 15


def limit_link(cluster):
    commands = [
        "ip link set lo mtu 1500 gso_max_segs 1",
        "tc qdisc add dev lo root handle 1: htb",
        "tc class add dev lo parent 1: classid 1:2 htb rate 20mbit quantum 1500",
        "tc qdisc add dev lo parent 1:2 bfifo limit 40000000",
    ]
    for index in cluster.nodes:
        commands.append(
            f"tc filter add dev lo parent 1: protocol ip u32 match ip dst {cluster.get_name(index)}/32 match ip dport {cluster.port} 0xffff flowid 1:2"
        )
    for command in commands:
        subprocess.run(command.split(), check=True)


def check_availability(is_control):
    with Cluster(4, 1, 4, 1) as cluster:
        limit_link(cluster)
        cluster.start_service()
        cluster.start_proxy()
        responses, deadline = [], time.monotonic() + DURATION_SECONDS

        def put_objects(client_index):
            while time.monotonic() < deadline:
                responses.append(
                    cluster.send_request(0 if is_control else "proxy", "PUT", f"/data/{client_index}/{len(responses)}", body=BODY)
                )

        map_parallel(put_objects, range(CLIENT_COUNT), CLIENT_COUNT)
        statuses = collections.Counter(response.status for response in responses)
        statistics = subprocess.check_output(["tc", "-s", "qdisc", "show", "dev", "lo"], text=True)
        print(
            dict(statuses),
            "packets",
            re.search(r"dropped \d+", statistics)[0],
            next((response.body for response in responses if response.status != 200), ""),
        )
        return statuses[200] < 0.99 * len(responses)


run_scenario(check_availability)
