"""An added node gets another address, and one of its drives is not mounted. The operator returns to the first address, with both drives.

Both must serve. --control mounts both drives at the second address too.
"""

import subprocess
import time

from harness.mounted_cluster import Cluster, run_scenario, wait_until
from harness.state_directories import start_service, wait_for_readiness

ADDED_NODE, RENAMED_NODE, OTHER_NODES = 4, 24, [0, 1, 2, 3]


def restart_with_file(cluster, text, nodes):
    (cluster.directory / "cluster.toml").write_text(text)
    for index in nodes:
        cluster.install_files(index)
    cluster.start_nodes(*nodes)


def check_rename_back(is_control):
    with Cluster(node_count=4, disk_count=2, set_size=4, parity=1) as cluster:
        start_service(cluster)
        cluster.append_nodes(1, 2)
        cluster.check_command("cluster", "add")
        cluster.check_command("cluster", "wait")
        cluster.stop_nodes(*cluster.nodes)
        text, new_host = (cluster.directory / "cluster.toml").read_text(), cluster.get_name(RENAMED_NODE)
        cluster.get_path(RENAMED_NODE).symlink_to(cluster.get_path(ADDED_NODE))
        path, detached_path = cluster.get_disks(ADDED_NODE)[1], cluster.directory / "detached"
        subprocess.run(["mount", "--mkdir", "--bind", path, detached_path], check=True)
        if not is_control:
            subprocess.run(["umount", path], check=True)
        restart_with_file(cluster, cluster.replace_host(text, ADDED_NODE, RENAMED_NODE), [*OTHER_NODES, RENAMED_NODE])
        cluster.wait_until_ready(OTHER_NODES)
        assert wait_until(lambda: cluster.get_table(0)["nodes"][ADDED_NODE]["host"] == new_host, 20)
        time.sleep(3)
        cluster.stop_nodes(*list(cluster.processes))
        if not is_control:
            subprocess.run(["mount", "--bind", detached_path, path], check=True)
        restart_with_file(cluster, text, cluster.nodes)
        if wait_for_readiness(cluster, [ADDED_NODE], 45):
            return False
        print("host in the table:", cluster.get_table(0)["nodes"][ADDED_NODE]["host"], "in the file:", cluster.get_name(ADDED_NODE))
        print(cluster.run_command("status")[1])
        cluster.stop_nodes(ADDED_NODE)
        cluster.start_nodes(ADDED_NODE)
        print("ready after a restart:", wait_for_readiness(cluster, [ADDED_NODE], 15))
        return True


run_scenario(check_rename_back)
