"""The steps that commits-2c and commits-2d share. A successor and a gateway freeze like virtual machines, and the former machine boots."""

import contextlib
import shutil
import signal
import subprocess
import time

from harness.mounted_cluster import Cluster, wait_until

STORAGE_NODES, GATEWAY, FORMER_NODE, NEW_NODE = [0, 1, 2, 3], 4, 5, 24


def restart_nodes(cluster, text, nodes):
    (cluster.directory / "cluster.toml").write_text(text)
    cluster.stop_nodes(*[index for index in nodes if index in cluster.processes])
    for index in nodes:
        cluster.install_files(index)
    cluster.start_nodes(*nodes)
    cluster.wait_until_ready(nodes)


def get_table_host(cluster):
    return cluster.get_table(0)["nodes"][FORMER_NODE]["host"]


@contextlib.contextmanager
def open_renamed_cluster():
    """Yield a cluster whose added node runs on NEW_NODE, and whose other nodes have the former file again."""
    with Cluster(node_count=4, disk_count=1, set_size=4, parity=1, gateway_count=1) as cluster:
        cluster.start_nodes(*cluster.nodes)
        cluster.wait_until_ready()
        cluster.create_bucket("data")
        cluster.append_nodes(1, 1)
        cluster.check_command("cluster", "add")
        cluster.check_command("cluster", "wait")
        cluster.stop_nodes(FORMER_NODE)
        shutil.copytree(cluster.get_path(FORMER_NODE), cluster.get_path(NEW_NODE), ignore=shutil.ignore_patterns("state", "created-*"))
        text, new_host = (cluster.directory / "cluster.toml").read_text(), cluster.get_name(NEW_NODE)
        restart_nodes(cluster, cluster.replace_host(text, FORMER_NODE, NEW_NODE), [*STORAGE_NODES, GATEWAY, NEW_NODE])
        assert wait_until(lambda: get_table_host(cluster) == new_host, 20)
        restart_nodes(cluster, text, [*STORAGE_NODES, GATEWAY])
        cluster.install_files(FORMER_NODE)
        time.sleep(5)
        yield cluster


@contextlib.contextmanager
def pause_nodes(cluster, nodes):
    """Stop the processes, and drop new RPC connections to them, which a frozen kernel would not accept."""
    hosts = ", ".join(map(cluster.get_name, nodes))
    rule = f"ip daddr {{ {hosts} }} tcp dport {cluster.port + 1} tcp flags == syn drop"
    subprocess.run(
        ["nft", "-f", "-"],
        input=f"table inet pause {{\nchain input {{\ntype filter hook input priority 0\n{rule}\n}}\n}}\n",
        text=True,
        check=True,
    )
    for index in nodes:
        cluster.processes[index].send_signal(signal.SIGSTOP)
    yield
    subprocess.run(["nft", "delete", "table", "inet", "pause"], check=True)
    for index in nodes:
        cluster.processes[index].send_signal(signal.SIGCONT)


def start_former_machine(cluster):
    """Return whether it has taken the node."""
    cluster.start_nodes(FORMER_NODE)
    process = cluster.processes[FORMER_NODE]
    wait_until(lambda: process.poll() is not None or cluster.send_request(FORMER_NODE, "GET", "/-/ready").status == 200, 45)
    return get_table_host(cluster) == cluster.get_name(FORMER_NODE)
