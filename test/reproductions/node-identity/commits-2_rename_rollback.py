"""An added node moves to another machine, which fails. The operator returns to the former machine and cluster file.

The former machine must catch up. --control never starts the new machine.
"""

import shutil
import time

from harness.mounted_cluster import Cluster, run_scenario, wait_until

FORMER_NODE, NEW_NODE = 4, 24


def restart_with_file(cluster, text, nodes):
    (cluster.directory / "cluster.toml").write_text(text)
    cluster.stop_nodes(*list(cluster.processes))
    for index in nodes:
        cluster.install_files(index)
    cluster.start_nodes(*nodes)


def check_rollback(is_control):
    with Cluster(node_count=4, disk_count=1, set_size=4, parity=1) as cluster:
        cluster.start_nodes(*cluster.nodes)
        cluster.wait_until_ready()
        cluster.create_bucket("data")
        cluster.append_nodes(1, 1)
        cluster.check_command("cluster", "add")
        cluster.check_command("cluster", "wait")
        cluster.stop_nodes(FORMER_NODE)
        shutil.copytree(cluster.get_path(FORMER_NODE), cluster.get_path(NEW_NODE), ignore=shutil.ignore_patterns("state", "created-*"))
        text = (cluster.directory / "cluster.toml").read_text()
        nodes = [0, 1, 2, 3] + [NEW_NODE] * (not is_control)
        restart_with_file(cluster, cluster.replace_host(text, FORMER_NODE, NEW_NODE), nodes)
        cluster.wait_until_ready(nodes)
        time.sleep(3)

        restart_with_file(cluster, text, cluster.nodes)
        is_ready = wait_until(lambda: cluster.send_request(FORMER_NODE, "GET", "/-/ready").status == 200, 30)
        print(f"{is_ready=}, exit status of the former machine: {cluster.processes[FORMER_NODE].poll()}")
        print((cluster.directory / f"{FORMER_NODE}.log").read_text()[-500:], cluster.run_command("status")[1])
        return not is_ready


run_scenario(check_rollback)
