"""A gateway gets another host while the file system of its state directory is full. It must start.

--read-only makes that file system read-only instead. --control leaves it writable.
"""

import subprocess
import sys

from harness.mounted_cluster import Cluster, run_scenario
from harness.state_directories import add_key, print_log_tail, start_service, wait_for_readiness

GATEWAY, RENAMED_GATEWAY = 4, 24


def check_start(is_control):
    with Cluster(node_count=4, disk_count=1, set_size=4, parity=1, gateway_count=1) as cluster:
        path = cluster.get_path(GATEWAY, "state")
        cluster.mount_drive(path, "1m")
        start_service(cluster)
        key = add_key(cluster)
        assert cluster.send_request(GATEWAY, "GET", "/data/key", key=key).status == 200
        cluster.stop_nodes(*cluster.nodes)
        if not is_control and "--read-only" in sys.argv:
            subprocess.run(["mount", "-o", "remount,ro", path], check=True)
        elif not is_control:
            subprocess.run(["dd", "if=/dev/zero", f"of={path}/filler", "bs=4k"], capture_output=True, check=False)
        cluster_file = cluster.directory / "cluster.toml"
        cluster_file.write_text(
            cluster_file.read_text().replace(f'"{cluster.get_name(GATEWAY)}"', f'"{cluster.get_name(RENAMED_GATEWAY)}"')
        )
        cluster.get_name = lambda index: f"{cluster.subnet}.{1 + (RENAMED_GATEWAY if index == GATEWAY else index)}"
        for index in cluster.nodes:
            cluster.install_files(index)
        cluster.start_nodes(*cluster.nodes)
        cluster.wait_until_ready([0, 1, 2, 3])
        for attempt in range(2):
            if is_ready := wait_for_readiness(cluster, [GATEWAY], 8):
                break
            print(f"{attempt=}, exit status: {cluster.processes[GATEWAY].poll()}")
            print_log_tail(cluster, GATEWAY, 1)
            cluster.stop_nodes(GATEWAY)
            cluster.start_nodes(GATEWAY)
        return not is_ready


run_scenario(check_start)
