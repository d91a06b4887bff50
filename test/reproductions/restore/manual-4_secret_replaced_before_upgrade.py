"""Keys are rotated and revoked between a backup and the upgrade. A later restore must not enable their old secrets.

SHARDWALK_OLD_BIN is the earlier release. --control changes the keys after the upgrade.
"""

import json
import os
import shutil
import time

from harness.mounted_cluster import BINARY, Cluster, run_scenario


def add_key(cluster):
    key = json.loads(cluster.check_command("key", "add", "--admin", "--json"))
    return key["access_key"], key["secret_key"]


def start_cluster(cluster, binary):
    cluster.binary = binary
    cluster.start_nodes(*cluster.nodes)
    cluster.wait_until_ready()


def check_secrets(is_control):
    old_binary = os.environ["SHARDWALK_OLD_BIN"]
    with Cluster(node_count=4, disk_count=1, set_size=4, parity=1, binary=old_binary) as cluster:
        start_cluster(cluster, old_binary)
        keys = {"rotate": add_key(cluster), "revoke": add_key(cluster)}
        cluster.stop_nodes(*cluster.nodes)
        for index in cluster.nodes:
            shutil.copytree(cluster.get_disks(index)[0], cluster.directory / f"backup{index}")
        start_cluster(cluster, BINARY if is_control else old_binary)
        for operation, key in keys.items():
            cluster.check_command("key", operation, key[0])
        cluster.stop_nodes(*cluster.nodes)
        start_cluster(cluster, BINARY)
        time.sleep(10)

        cluster.stop_nodes(*cluster.nodes)
        for index in cluster.nodes:
            cluster.replace_drive(cluster.get_disks(index)[0])
            shutil.copytree(cluster.directory / f"backup{index}", cluster.get_disks(index)[0], dirs_exist_ok=True)
        cluster.start_nodes(*cluster.nodes)
        # With the keys kept, only the nodes' revocation files refuse the old secrets.
        cluster.check_command("restore", "--confirm", "--keep-access-keys")
        time.sleep(6)
        statuses = {operation: cluster.send_request(0, "GET", "/", key=key).status for operation, key in keys.items()}
        print(f"ListBuckets with the old secrets: {statuses}")
        return 200 in statuses.values()


run_scenario(check_secrets)
