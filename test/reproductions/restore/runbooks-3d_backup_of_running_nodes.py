"""A backup is copied from running nodes under writes. Its restore must be refused, or name every listed object that it cannot serve."""

import re

from harness.backups import back_up_running_nodes, restore_nodes, start_with_objects
from harness.mounted_cluster import Cluster, run_scenario


def check_restore(_is_control):
    with Cluster(node_count=4, disk_count=1, set_size=4, parity=1) as cluster:
        start_with_objects(cluster)
        back_up_running_nodes(cluster)
        exit_status, output = restore_nodes(cluster, cluster.nodes)
        print(output)
        if exit_status != 0:
            return cluster.send_request(0, "GET", "/data", {"list-type": "2"}).status != 503
        unreadable_keys = [key for key in cluster.list_keys(0, "data") if cluster.send_request(0, "GET", f"/data/{key}").status != 200]
        print(f"{unreadable_keys=}")
        return unreadable_keys != re.findall(r'lost object: data "(.*)"', output)


run_scenario(check_restore)
