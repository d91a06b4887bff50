"""All nodes of a trial cluster are stopped. Its storage machines are reinstalled and formatted with the same files.

The gateway keeps its cache directory. --control empties that too.
"""

import shutil

from harness.mounted_cluster import Cluster, run_scenario, wait_until

GATEWAY = 4


def run_reinstallation(is_control):
    with Cluster(node_count=4, disk_count=1, set_size=4, parity=1, gateway_count=1) as cluster:
        cluster.start_nodes(*cluster.nodes)
        cluster.wait_until_ready()
        cluster.create_bucket("trial")
        cluster.list_keys(GATEWAY, "trial")
        cluster.stop_nodes(*cluster.nodes)
        for index in cluster.storage_nodes:
            cluster.replace_drive(cluster.get_disks(index)[0])
            for name in ("cache", "state"):
                shutil.rmtree(cluster.get_path(index, name), ignore_errors=True)
            for path in cluster.get_path(index).glob("formatted-*"):
                path.unlink()
            assert cluster.format_node(index)[0] == 0
        if is_control:
            cluster.empty_directory(cluster.get_path(GATEWAY, "state"))
        cluster.needs_creation = True
        cluster.start_nodes(*cluster.nodes)
        is_available = wait_until(lambda: cluster.send_request(0, "GET", "/-/available").status == 200, 45)
        print(cluster.run_command("status")[1])
        return not is_available


run_scenario(run_reinstallation)
