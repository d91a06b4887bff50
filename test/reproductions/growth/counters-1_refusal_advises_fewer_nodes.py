"""Five machines are added to six full ones, at a set size of 4. A refusal must not advise to add at least 4.

--control adds four machines.
"""

from harness.full_drives import start_and_fill
from harness.mounted_cluster import Cluster, run_scenario


def check_growth(is_control):
    with Cluster(node_count=6, disk_count=2, set_size=4, parity=1, drive_size="100m") as cluster:
        start_and_fill(cluster)
        added_nodes = cluster.append_nodes(4 if is_control else 5, 2)
        exit_status, output = cluster.run_command("cluster", "add", "--dry-run")
        print(f"cluster add: {exit_status=}\n{output}")
        print("with four of them:", *cluster.run_command("cluster", "add", cluster.join_names(added_nodes[:4]), "--dry-run"))
        return "add at least 4 nodes" in output or "too many small sets" in output


run_scenario(check_growth)
