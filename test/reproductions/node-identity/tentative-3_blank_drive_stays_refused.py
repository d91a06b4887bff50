"""An added node gets a new host and one new drive. Its drives are mounted after its start, the blank one 3 s before the intact one.

Both must serve once the new host is recorded. --control mounts the intact drive first.
"""

import subprocess
import time

from harness.mounted_cluster import Cluster, run_scenario, wait_until
from harness.node_identities import restart_with_file, start_service, wait_for_readiness

FORMER_NODE, NEW_NODE, OTHER_NODES = 4, 24, [0, 1, 2, 3]


def check_late_drives(is_control):
    with Cluster(node_count=4, disk_count=2, set_size=4, parity=1) as cluster:
        start_service(cluster)
        cluster.append_nodes(1, 2)
        cluster.check_command("cluster", "add")
        cluster.check_command("cluster", "wait")
        new_host = cluster.get_name(NEW_NODE)
        text = cluster.replace_host((cluster.directory / "cluster.toml").read_text(), FORMER_NODE, NEW_NODE)
        restart_with_file(cluster, text, [*OTHER_NODES, NEW_NODE])
        for name in ("disk2", "disk1") if is_control else ("disk1", "disk2"):
            time.sleep(3)
            source = ["-t", "tmpfs", "-o", "size=400m", "tmpfs"] if name == "disk1" else ["--bind", cluster.get_path(FORMER_NODE, name)]
            subprocess.run(["mount", "--mkdir", *source, cluster.get_path(NEW_NODE, name)], check=True)
        print("the new host is recorded:", wait_until(lambda: cluster.get_table(0)["nodes"][FORMER_NODE]["host"] == new_host, 15))
        if wait_for_readiness(cluster, [NEW_NODE], 30):
            return False
        print(cluster.run_command("status")[1].splitlines()[-1])
        cluster.stop_nodes(NEW_NODE)
        cluster.start_nodes(NEW_NODE)
        print("ready after a restart:", wait_for_readiness(cluster, [NEW_NODE], 15))
        return True


run_scenario(check_late_drives)
