"""An added node moves to a machine that takes over its address under another host name. The operator stops that, and returns to the former machine and file.

The former machine must serve. --control gives the newer machine another address too.
"""

import shutil

from harness.mounted_cluster import Cluster, run_scenario, wait_until
from harness.node_identities import print_log_tail, restart_with_file, start_service, wait_for_readiness

FORMER_NODE, NEW_NODE, OTHER_NODES = 4, 24, [0, 1, 2, 3]


def check_return(is_control):
    with Cluster(node_count=4, disk_count=1, set_size=4, parity=1) as cluster:
        start_service(cluster)
        cluster.append_nodes(1, 1)
        cluster.check_command("cluster", "add")
        cluster.check_command("cluster", "wait")
        cluster.stop_nodes(FORMER_NODE)
        shutil.copytree(cluster.get_path(FORMER_NODE), cluster.get_path(NEW_NODE), ignore=shutil.ignore_patterns("state", "created-*"))
        text, host_index = (cluster.directory / "cluster.toml").read_text(), NEW_NODE if is_control else FORMER_NODE
        new_host = f"::ffff:{cluster.get_name(host_index)}"
        new_text = text.replace(f'host = "{cluster.get_name(FORMER_NODE)}"', f'host = "{new_host}"')
        restart_with_file(cluster, new_text, OTHER_NODES)
        cluster.install_files(NEW_NODE)
        cluster.start_process(
            NEW_NODE,
            [
                "server",
                "--cluster",
                cluster.get_path(NEW_NODE, "cluster.toml"),
                "--node",
                cluster.get_name(FORMER_NODE),
                "--runtime-max-procs=2",
            ],
        )
        cluster.wait_until_ready([*OTHER_NODES, host_index], 30)
        assert wait_until(lambda: cluster.get_table(0)["nodes"][FORMER_NODE]["host"] == new_host, 10)

        restart_with_file(cluster, text, [*OTHER_NODES, FORMER_NODE])
        for _ in range(2):
            process = cluster.processes[FORMER_NODE]
            wait_until(lambda process=process: process.poll() is not None or wait_for_readiness(cluster, [FORMER_NODE], 0), 45)
            print("exit status of the former machine:", process.poll())
            if wait_for_readiness(cluster, [FORMER_NODE], 0):
                return False
            print_log_tail(cluster, FORMER_NODE, 1)
            cluster.stop_nodes(FORMER_NODE)
            cluster.start_nodes(FORMER_NODE)
        return True


run_scenario(check_return)
