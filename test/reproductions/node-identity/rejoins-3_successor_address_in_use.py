"""An added node moves to another machine, which is stopped. The operator returns to the former machine and cluster file.

The stopped machine's address now belongs to a gateway of the cluster. The former machine must catch up. --control gives the gateway another address.
"""

import shutil
import time

from harness.mounted_cluster import Cluster, run_scenario, wait_until

FORMER_NODE, NEW_NODE, OTHER_NODE = 4, 24, 25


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
        nodes = [0, 1, 2, 3, NEW_NODE]
        restart_with_file(cluster, cluster.replace_host(text, FORMER_NODE, NEW_NODE), nodes)
        cluster.wait_until_ready(nodes)
        time.sleep(3)

        cluster.stop_nodes(NEW_NODE)
        shutil.rmtree(cluster.get_path(NEW_NODE))
        gateway = OTHER_NODE if is_control else NEW_NODE
        ports = f"s3_port = {cluster.port}\nrpc_port = {cluster.port + 1}\nmetrics_port = {cluster.port + 2}"
        text += f'\n[[nodes]]\nhost = "{cluster.get_name(gateway)}"\nname = "gateway"\ndisks = []\ncache_dir = "cache"\n{ports}\n'
        restart_with_file(cluster, text, [0, 1, 2, 3])
        cluster.install_files(gateway)
        cluster.start_process(gateway, ["server", "--cluster", cluster.get_path(gateway, "cluster.toml"), "--node", "gateway"])
        assert wait_until(lambda: cluster.send_request(gateway, "GET", "/-/available").status == 200, 30)
        cluster.install_files(FORMER_NODE)
        cluster.start_nodes(FORMER_NODE)
        is_ready = wait_until(lambda: cluster.send_request(FORMER_NODE, "GET", "/-/ready").status == 200, 35)
        print(f"{is_ready=}, exit status of the former machine: {cluster.processes[FORMER_NODE].poll()}")
        print((cluster.directory / f"{FORMER_NODE}.log").read_text()[-400:])
        return not is_ready


run_scenario(check_rollback)
