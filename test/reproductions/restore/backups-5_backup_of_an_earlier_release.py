"""A backup of SHARDWALK_OLD_BIN is restored after an upgrade, by the steps of the manual. It must serve its objects, and no revoked key.

One disk is missing from the backup, and the gateway keeps its table. --new-machines deletes the state and cache directories.
"""

import json
import os
import shutil
import subprocess
import sys

from harness.mounted_cluster import BINARY, Cluster, run_scenario

BODIES = {f"key{number:02}": os.urandom([100, 50_000, 1_200_000][number % 3]) for number in range(30)}


def start_cluster(cluster: Cluster) -> None:
    cluster.start_nodes(*cluster.nodes)
    cluster.wait_until_ready()


def check_restore(_is_control: bool) -> bool:
    with Cluster(node_count=8, disk_count=1, set_size=4, parity=1, gateway_count=1, binary=os.environ["SHARDWALK_OLD_BIN"]) as cluster:
        start_cluster(cluster)
        cluster.create_bucket("data")
        assert all(cluster.send_request(0, "PUT", f"/data/{key}", body=body).status == 200 for key, body in BODIES.items())
        created = json.loads(cluster.check_command("key", "add", "--admin", "--json"))
        revoked_key = created["access_key"], created["secret_key"]
        cluster.stop_nodes(*cluster.nodes)
        for index in cluster.storage_nodes[1:]:
            subprocess.run(
                ["rsync", "-aH", "--delete", "--mkpath", f"{cluster.get_disks(index)[0]}/", f"{cluster.directory}/backup/{index}/"],
                check=True,
            )

        cluster.binary = BINARY
        start_cluster(cluster)
        print("after the upgrade:", cluster.check_command("restore"))
        cluster.check_command("key", "revoke", revoked_key[0])
        assert all(cluster.send_request(0, "DELETE", f"/data/{key}").status == 204 for key in list(BODIES)[:10])
        cluster.put_objects(0, "data", ["later"])

        cluster.stop_nodes(*cluster.nodes)
        for index in cluster.nodes:
            for name in ("state", "cache") if "--new-machines" in sys.argv else ():
                shutil.rmtree(cluster.get_path(index, name), ignore_errors=True)
            for path in cluster.get_disks(index):
                cluster.replace_drive(path)
                if index > 0:
                    subprocess.run(["rsync", "-aH", f"{cluster.directory}/backup/{index}/", f"{path}/"], check=True)
        cluster.start_nodes(*cluster.nodes)
        print(cluster.check_command("restore"), cluster.check_command("restore", "--confirm"), sep="\n")
        cluster.check_command("status", "--check", "--wait", "60s")
        cluster.stop_nodes(*cluster.nodes)
        start_cluster(cluster)
        key_statuses = {cluster.send_request(index, "GET", "/", key=revoked_key).status for index in cluster.nodes}
        wrong_count = sum(cluster.send_request(8, "GET", f"/data/{key}").body != body for key, body in BODIES.items())
        print(f"{key_statuses=} {wrong_count=}")
        return key_statuses != {403} or wrong_count > 0 or cluster.list_keys(8, "data") != list(BODIES)


run_scenario(check_restore)
