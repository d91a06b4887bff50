"""A backup is restored onto the same machines, with other hosts and disk paths. A revoked key must stay revoked.

--control keeps the hosts.
"""

import json
import subprocess
import time

from harness.mounted_cluster import Cluster, run_scenario, wait_until


def check_revocation(is_control):
    with Cluster(node_count=4, disk_count=1, set_size=4, parity=1) as cluster:
        cluster.start_nodes(*cluster.nodes)
        cluster.wait_until_ready()
        cluster.create_bucket("data")
        cluster.put_objects(0, "data", ["key"])
        created = json.loads(cluster.check_command("key", "add", "--read-write", "data", "--json"))
        cluster.stop_nodes(*cluster.nodes)
        for index in cluster.nodes:
            cluster.mount_drive(cluster.get_path(index, "restored1"))
            subprocess.run(["cp", "-a", f"{cluster.get_disks(index)[0]}/.", cluster.get_path(index, "restored1")], check=True)
        cluster.start_nodes(*cluster.nodes)
        cluster.wait_until_ready()
        cluster.check_command("key", "revoke", created["access_key"])
        time.sleep(6)
        cluster.stop_nodes(*cluster.nodes)

        cluster_file, first = cluster.directory / "cluster.toml", 1 if is_control else 11
        cluster_file.write_text(cluster_file.read_text().replace("{1..4}", f"{{{first}..{first + 3}}}").replace('"disk', '"restored'))
        cluster.get_name = lambda index: f"{cluster.subnet}.{first + index}"
        for index in cluster.nodes:
            cluster.install_files(index)
        cluster.start_nodes(*cluster.nodes)
        assert wait_until(lambda: cluster.run_command("restore", "--confirm", "--keep-access-keys")[0] == 0, 60)
        cluster.check_command("status", "--check", "--wait", "60s")
        time.sleep(6)
        status = cluster.send_request(0, "GET", "/data/key", key=(created["access_key"], created["secret_key"])).status
        print("GET with the revoked key:", status)
        assert status in (200, 403)
        return status == 200


run_scenario(check_revocation)
