"""The first of two gateways is deleted from the cluster file. The second, whose state directory has become read-only, must start.

--control leaves that directory writable.
"""

import subprocess

from harness.mounted_cluster import Cluster, run_scenario
from harness.state_directories import print_log_tail, start_service, wait_for_readiness

DELETED_GATEWAY, GATEWAY = 4, 5


def check_start(is_control):
    with Cluster(node_count=4, disk_count=1, set_size=4, parity=1, gateway_count=2) as cluster:
        start_service(cluster)
        cluster.stop_nodes(*cluster.nodes)
        if not is_control:
            subprocess.run(["mount", "--bind", "-o", "ro", *[cluster.get_path(GATEWAY, "state")] * 2], check=True)
        cluster_file = cluster.directory / "cluster.toml"
        sections = cluster_file.read_text().split("\n[")
        remaining = [section for section in sections if f'"{cluster.get_name(DELETED_GATEWAY)}"' not in section]
        assert len(remaining) == len(sections) - 1, sections
        cluster_file.write_text("\n[".join(remaining))
        cluster.nodes.remove(DELETED_GATEWAY)
        for index in cluster.nodes:
            cluster.install_files(index)
        cluster.start_nodes(*cluster.nodes)
        cluster.wait_until_ready([0, 1, 2, 3])
        is_ready = wait_for_readiness(cluster, [GATEWAY], 10)
        print(f"{is_ready=}, exit status: {cluster.processes[GATEWAY].poll()}")
        print_log_tail(cluster, GATEWAY, 1)
        return not is_ready


run_scenario(check_start)
