"""A firewall rejects new connections to one node's RPC port, and that node restarts. It still reaches every other node, so it must serve.

--control drops those connections instead. --gateway uses a gateway. --peers restarts the other nodes, one at a time, instead of that node.
"""

import collections
import subprocess
import sys

from harness.mounted_cluster import Cluster, map_parallel, run_scenario, wait_until

KEYS = [f"key{number:02}" for number in range(20)]


def count_statuses(cluster, index, method):
    responses = map_parallel(lambda key: cluster.send_request(index, method, f"/data/{key}", timeout_seconds=30), KEYS, len(KEYS))
    return dict(collections.Counter(response.status for response in responses))


def check_one_way_partition(is_control):
    with Cluster(node_count=4, disk_count=1, set_size=4, parity=1, gateway_count=1) as cluster:
        target = 4 if "--gateway" in sys.argv else 3
        address = cluster.get_name(target)
        # The node's calls must come from its own address, as on a machine of its own. The other callers can be dialed.
        subprocess.run(["ip", "address", "add", f"{address}/32", "dev", "lo"], check=True)
        subprocess.run(["ip", "route", "replace", "local", "127.0.0.0/8", "dev", "lo", "table", "local", "src", address], check=True)
        cluster.start_nodes(*cluster.nodes)
        cluster.wait_until_ready()
        cluster.create_bucket("data")
        cluster.put_objects(0, "data", KEYS)
        rule = f"ip daddr {address} tcp dport {cluster.port + 1} tcp flags == syn {'drop' if is_control else 'reject'}"
        ruleset = f"table inet firewall {{\nchain input {{\ntype filter hook input priority 0\n{rule}\n}}\n}}\n"
        subprocess.run(["nft", "-f", "-"], input=ruleset, text=True, check=True)
        for index in [0, 1, 2] if "--peers" in sys.argv else [target]:
            cluster.stop_nodes(index)
            cluster.start_nodes(index)
            is_available = wait_until(lambda index=index: cluster.send_request(index, "GET", "/-/ready").status == 200, 25)
            print(f"node {index} after its restart: ready={is_available}")
        results = [count_statuses(cluster, target, method) for method in ("GET", "PUT")]
        print("GET and PUT on the node:", results, "GET on node 0:", count_statuses(cluster, 0, "GET"))
        print(*[line for line in (cluster.directory / "0.log").read_text().splitlines() if "is not the process" in line][-1:])
        return results != [{200: len(KEYS)}] * 2


run_scenario(check_one_way_partition)
