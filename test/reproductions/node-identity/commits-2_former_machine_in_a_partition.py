"""An added node moves to another machine, which keeps running. The other nodes get the former cluster file, and the former machine boots.

New connections to the running machine are dropped, but it stays connected to the other nodes. It must keep the node. --control drops nothing.
"""

import shutil
import subprocess
import time

from harness.mounted_cluster import Cluster, run_scenario, wait_until

FORMER_NODE, NEW_NODE, OTHER_NODES = 4, 24, [0, 1, 2, 3]


def restart_nodes(cluster, text, nodes):
    (cluster.directory / "cluster.toml").write_text(text)
    cluster.stop_nodes(*[index for index in nodes if index in cluster.processes])
    for index in nodes:
        cluster.install_files(index)
    cluster.start_nodes(*nodes)
    cluster.wait_until_ready(nodes)


def check_takeover(is_control):
    with Cluster(node_count=4, disk_count=1, set_size=4, parity=1) as cluster:
        cluster.start_nodes(*cluster.nodes)
        cluster.wait_until_ready()
        cluster.append_nodes(1, 1)
        cluster.check_command("cluster", "add")
        cluster.check_command("cluster", "wait")
        cluster.stop_nodes(FORMER_NODE)
        shutil.copytree(cluster.get_path(FORMER_NODE), cluster.get_path(NEW_NODE), ignore=shutil.ignore_patterns("state", "created-*"))
        text, new_host = (cluster.directory / "cluster.toml").read_text(), cluster.get_name(NEW_NODE)
        restart_nodes(cluster, cluster.replace_host(text, FORMER_NODE, NEW_NODE), [*OTHER_NODES, NEW_NODE])
        assert wait_until(lambda: cluster.get_table(0)["nodes"][FORMER_NODE]["host"] == new_host, 20)
        restart_nodes(cluster, text, OTHER_NODES)
        time.sleep(5)

        if not is_control:
            rule = f"ip daddr {new_host} tcp dport {cluster.port + 1} tcp flags == syn drop"
            ruleset = f"table inet firewall {{\nchain input {{\ntype filter hook input priority 0\n{rule}\n}}\n}}\n"
            subprocess.run(["nft", "-f", "-"], input=ruleset, text=True, check=True)
        cluster.install_files(FORMER_NODE)
        cluster.start_nodes(FORMER_NODE)
        wait_until(lambda: cluster.processes[FORMER_NODE].poll() is not None, 40)
        host = cluster.get_table(0)["nodes"][FORMER_NODE]["host"]
        print(f"{host=}, exit status of the newer machine: {cluster.processes[NEW_NODE].poll()}")
        print((cluster.directory / f"{FORMER_NODE}.log").read_text()[-400:])
        return host != new_host


run_scenario(check_takeover)
