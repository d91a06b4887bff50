"""A drill copy revokes one access key and rotates another. The original is upgraded, and the drill's emptied machine is added to it.

Both keys must keep working in the original. --control also deletes the machine's state directory.
SHARDWALK_0_3_0_BIN runs the drill, and may be 0.3.0 or 0.3.1.
"""

import os
import re
import shutil
import subprocess
import time

from harness.mounted_cluster import BINARY, Cluster, run_scenario

NODE_COUNT = 4


def add_key(cluster):
    output = cluster.check_command("key", "add", "--read-write", "data")
    return re.search(r"AWS_ACCESS_KEY_ID=(\S+)", output)[1], re.search(r"AWS_SECRET_ACCESS_KEY=(\S+)", output)[1]


def get_statuses(cluster, keys):
    return [cluster.send_request(0, "GET", "/data/object", key=key).status for key in keys]


def check_reused_machine(is_control):
    shape = {"node_count": NODE_COUNT, "disk_count": 1, "set_size": 4, "parity": 1}
    shape["binary"] = os.environ["SHARDWALK_0_3_0_BIN"]
    with Cluster(**shape) as original, Cluster(**shape, formats_nodes=False) as drill:
        original.start_nodes(*original.nodes)
        original.wait_until_ready()
        original.create_bucket("data")
        original.put_objects(0, "data", ["object"])
        keys = [add_key(original), add_key(original)]

        # The drill of docs/operator/backup-and-restore.md: a backup of the stopped cluster, under a cluster file with other hosts.
        original.stop_nodes(*original.nodes)
        drill.subnet, drill.root_key = "127.254.0", original.root_key
        shutil.copy(original.directory / "secrets.toml", drill.directory)
        cluster_text = (original.directory / "cluster.toml").read_text()
        (drill.directory / "cluster.toml").write_text(cluster_text.replace(f"{original.subnet}.", f"{drill.subnet}."))
        for index in drill.nodes:
            drill.install_files(index)
            drill.mount_drive(drill.get_disks(index)[0])
            subprocess.run(["cp", "-a", f"{original.get_disks(index)[0]}/.", drill.get_disks(index)[0]], check=True)
        for cluster in (original, drill):
            cluster.start_nodes(*cluster.nodes)
            cluster.wait_until_ready()
        drill.check_command("key", "revoke", keys[0][0])
        drill.check_command("key", "rotate", keys[1][0])
        drill.stop_nodes(*drill.nodes)
        assert get_statuses(original, keys) == [200, 200]

        original.stop_nodes(*original.nodes)
        original.binary = drill.binary = BINARY
        original.start_nodes(*original.nodes)
        original.wait_until_ready()
        # The first machine of the drill gets empty disk and cache directories, and follows "Add machines" in docs/operator/grow.md.
        drill.replace_drive(drill.get_disks(0)[0])
        drill.empty_directory(drill.get_path(0, "cache"))
        if is_control:
            shutil.rmtree(drill.get_path(0, "state"))
        original.check_command("cluster", "add", "--hosts", drill.get_name(0), "--disks", "disk1")
        for name in ("cluster.toml", "secrets.toml"):
            shutil.copy(original.directory / name, drill.get_path(0))
        assert (result := drill.format_node(0))[0] == 0, result
        drill.start_nodes(0)
        drill.wait_until_ready([0])
        time.sleep(7)
        statuses = get_statuses(original, keys)
        print("statuses of the two keys in the original:", statuses)
        print(original.check_command("key", "list"))
        print("key rotate of the first key:", original.run_command("key", "rotate", keys[0][0])[0])
        return statuses != [200, 200]


run_scenario(check_reused_machine)
