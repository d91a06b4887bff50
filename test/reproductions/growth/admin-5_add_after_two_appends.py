"""Two machines are appended and started one after the other, and "cluster add --dry-run" runs 30 times.

--control appends both with one command.
"""

from harness.mounted_cluster import Cluster, run_scenario


def run_plans(is_control):
    with Cluster(node_count=4, disk_count=1, set_size=4, parity=1) as cluster:
        cluster.start_nodes(*cluster.nodes)
        cluster.wait_until_ready()
        for node_count in [2] if is_control else [1, 1]:
            cluster.append_nodes(node_count, disk_count=1)
        errors = [output for status, output in (cluster.run_command("cluster", "add", "--dry-run") for _ in range(30)) if status != 0]
        print(f"{len(errors)} of 30 commands failed", *errors[:1])
        return bool(errors)


run_scenario(run_plans)
