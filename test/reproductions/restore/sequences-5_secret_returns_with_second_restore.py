"""A secret that a rotation has replaced must not work after a restore, even if an older backup was restored before that rotation.

--control omits the restore of the older backup.
"""

import json
import shutil
import time

from harness.mounted_cluster import Cluster, run_scenario


def run_while_stopped(cluster, action, backup_name):
    cluster.stop_nodes(*cluster.nodes)
    for index in cluster.nodes:
        action(cluster, index, cluster.directory / f"{backup_name}{index}")
    cluster.start_nodes(*cluster.nodes)
    if action is restore_disk:
        # With the keys kept, only the nodes' revocation files refuse the replaced secret.
        cluster.check_command("restore", "--confirm", "--keep-access-keys")
    cluster.wait_until_ready()
    time.sleep(3)


def save_disk(cluster, index, backup):
    shutil.copytree(cluster.get_disks(index)[0], backup)


def restore_disk(cluster, index, backup):
    cluster.replace_drive(cluster.get_disks(index)[0])
    shutil.copytree(backup, cluster.get_disks(index)[0], dirs_exist_ok=True)


def run_key_command(cluster, *arguments):
    key = json.loads(cluster.check_command("key", *arguments, "--json"))
    return key["access_key"], key["secret_key"]


def check_replaced_secret(is_control):
    with Cluster(node_count=4, disk_count=1, set_size=4, parity=1) as cluster:
        cluster.start_nodes(*cluster.nodes)
        cluster.wait_until_ready()
        key_id, _ = run_key_command(cluster, "add", "--admin")
        run_while_stopped(cluster, save_disk, "older")
        replaced_key = run_key_command(cluster, "rotate", key_id)
        run_while_stopped(cluster, save_disk, "newer")
        if not is_control:
            run_while_stopped(cluster, restore_disk, "older")
        run_key_command(cluster, "rotate", key_id)
        assert cluster.send_request(0, "GET", "/", key=replaced_key).status == 403
        run_while_stopped(cluster, restore_disk, "newer")
        time.sleep(3)
        statuses = [cluster.send_request(index, "GET", "/", key=replaced_key).status for index in cluster.nodes]
        print(f"ListBuckets with the replaced secret: {statuses}")
        return 200 in statuses


run_scenario(check_replaced_secret)
