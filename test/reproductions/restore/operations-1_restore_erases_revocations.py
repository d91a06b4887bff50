"""A cluster is restored onto the same machines, with --keep-access-keys. A key that was revoked after the backup must stay revoked.

--empty-state deletes the state directories, as on new machines, and omits that flag.
"""

import json
import shutil
import subprocess
import sys
import time

from harness.mounted_cluster import Cluster, run_scenario

EMPTIES_STATE = "--empty-state" in sys.argv


def check_revocation(_is_control):
    with Cluster(node_count=4, disk_count=1, set_size=4, parity=1) as cluster:
        cluster.start_nodes(*cluster.nodes)
        cluster.wait_until_ready()
        cluster.create_bucket("data")
        cluster.put_objects(0, "data", ["key"])
        created = json.loads(cluster.check_command("key", "add", "--read-write", "data", "--json"))
        key = created["access_key"], created["secret_key"]

        cluster.stop_nodes(*cluster.nodes)
        for index in cluster.nodes:
            subprocess.run(["cp", "-a", cluster.get_disks(index)[0], cluster.directory / f"backup{index}"], check=True)
        cluster.start_nodes(*cluster.nodes)
        cluster.wait_until_ready()
        cluster.check_command("key", "revoke", key[0])
        time.sleep(6)
        assert cluster.send_request(0, "GET", "/data/key", key=key).status == 403
        print("saved in:", [str(path.relative_to(cluster.directory)) for path in cluster.directory.rglob("revocations.json")])

        # "Restore a whole cluster" in docs/operator/backup-and-restore.md.
        cluster.stop_nodes(*cluster.nodes)
        for index in cluster.nodes:
            cluster.replace_drive(cluster.get_disks(index)[0])
            if EMPTIES_STATE:
                shutil.rmtree(cluster.get_path(index, "state"))
            subprocess.run(["cp", "-a", f"{cluster.directory}/backup{index}/.", cluster.get_disks(index)[0]], check=True)
        cluster.start_nodes(*cluster.nodes)
        cluster.check_command("restore", "--confirm", *["--keep-access-keys"] * (not EMPTIES_STATE))
        cluster.check_command("status", "--check", "--wait", "60s")
        time.sleep(6)
        statuses = [cluster.send_request(0, method, "/data/key", key=key).status for method in ("GET", "DELETE")]
        print("GET and DELETE with the revoked key:", statuses)
        print(
            "log lines on this:",
            *{line for line in (cluster.directory / "0.log").read_text().splitlines() if "state" in line or "revoc" in line},
        )
        return statuses != [403, 403]


run_scenario(check_revocation)
