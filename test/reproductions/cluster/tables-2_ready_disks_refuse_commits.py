"""Two nodes restart while they cannot reach two nodes of another group. Nodes that reach every disk must keep writing.

--control leaves the restarts out, and keeps the partition.
"""

import collections
import time

from harness.mounted_cluster import map_parallel, run_scenario
from harness.routed_cluster import NetworkCluster

RESTARTED_NODES, CONNECTED_NODES = (4, 5), (0, 7, 8)


def check_writes(is_control):
    with NetworkCluster(node_count=8, disk_count=1, set_size=4, parity=1, gateway_count=1) as cluster:
        cluster.start_nodes(*cluster.nodes)
        cluster.wait_until_ready()
        cluster.create_bucket("data")
        cluster.put_objects(8, "data", [f"earlier{number}" for number in range(40)])
        time.sleep(3)
        for index in RESTARTED_NODES:
            cluster.set_input_rule(index, f"ip saddr {cluster.get_name(2)}-{cluster.get_name(3)} drop")
        for index in () if is_control else RESTARTED_NODES:
            cluster.stop_nodes(index)
            cluster.start_nodes(index)
            cluster.wait_until_ready()
        time.sleep(10)

        def put_object(number):
            return cluster.send_request(CONNECTED_NODES[number % 3], "PUT", f"/data/later{number}", body=b"x").status

        statuses = collections.Counter(map_parallel(put_object, range(60), 60))
        print("PUTs through nodes that reach every node:", dict(statuses))
        print("/-/ready:", [cluster.send_request(index, "GET", "/-/ready").status for index in cluster.nodes])
        print("/-/available:", [cluster.send_request(index, "GET", "/-/available").status for index in CONNECTED_NODES])
        print("status --check:", *cluster.run_command("status", "--check"))
        return statuses[200] < 60


run_scenario(check_writes)
