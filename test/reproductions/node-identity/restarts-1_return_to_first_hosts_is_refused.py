"""The hosts and the disk paths change together, and a key is rotated. The cluster then gets its first hosts again, with the new disk paths.

No drill and no restore takes place. All nodes must start. --control rotates no key.
--unmount rotates no key either, and leaves one drive unmounted at the last start. That disk must stay offline.
"""

import subprocess
import sys
import time

from harness.mounted_cluster import Cluster, run_scenario
from harness.state_directories import (
    add_key,
    install_cluster_file,
    print_log_tail,
    print_state,
    start_service,
    start_until_healthy,
    wait_for_readiness,
)


def check_return(is_control):
    is_unmounted = "--unmount" in sys.argv
    with Cluster(node_count=4, disk_count=1, set_size=4, parity=1) as cluster:
        start_service(cluster)
        key, text = add_key(cluster), (cluster.directory / "cluster.toml").read_text().replace('"disk', '"drive')
        cluster.stop_nodes(*cluster.nodes)
        for index in cluster.nodes:
            subprocess.run(["mount", "--mkdir", "--move", cluster.get_path(index, "disk1"), cluster.get_path(index, "drive1")], check=True)
        install_cluster_file(cluster, text, 11)
        start_until_healthy(cluster)
        if not is_control and not is_unmounted:
            cluster.check_command("key", "rotate", key[0])
            time.sleep(6)
            print(
                "GET with the replaced secret:",
                [cluster.send_request(index, "GET", "/data/key", key=key).status for index in cluster.nodes],
            )
        cluster.stop_nodes(*cluster.nodes)
        print_state(cluster, "before the return:")
        path = cluster.get_path(3, "drive1")
        if is_unmounted and not is_control:
            subprocess.run(["umount", path], check=True)
        install_cluster_file(cluster, text)
        cluster.start_nodes(*cluster.nodes)
        is_ready = wait_for_readiness(cluster, [0, 1, 2], 20)
        time.sleep(5)
        names = [] if path.is_mount() else sorted(entry.name for entry in path.iterdir())
        print(
            f"{is_ready=}, exit statuses: {[process.poll() for process in cluster.processes.values()]}, on the parent file system: {names}"
        )
        print_log_tail(cluster, 0, 1)
        return not is_ready or bool(names)


run_scenario(check_return)
