"""One drive is in /etc/fstab but not mounted during "init --format". It is mounted before the first start, and is missing at a later one.

--control mounts it before the formatting. The script binds its own fstab, so it needs its own mount namespace.
"""

import os
import subprocess
import time

from harness.mounted_cluster import Cluster, run_scenario


def count_shard_files(path):
    return len(list(path.glob("shardwalk-shards/*/*")))


def run_format(is_control):
    with Cluster(node_count=4, disk_count=1, set_size=4, parity=1, formats_nodes=False) as cluster:
        path, fstab_path = cluster.get_disks(3)[0], cluster.directory / "fstab"
        fstab_path.write_text(f"tmpfs {path} tmpfs defaults 0 0\n")
        subprocess.run(["mount", "--bind", fstab_path, "/etc/fstab"], check=True)
        for index in range(4 if is_control else 3):
            assert cluster.format_node(index)[0] == 0
        if not is_control:
            path.mkdir()
            status, output = cluster.run_command("init", "--format", "--node", cluster.get_name(3), machine=3)
            print(output)
            if status != 0:
                return False
            cluster.mount_drive(path)
        cluster.start_nodes(*cluster.nodes)
        cluster.wait_until_ready()
        cluster.create_bucket("data")
        for number in range(20):
            assert cluster.send_request(0, "PUT", f"/data/key{number}", body=os.urandom(1 << 20)).status == 200
        cluster.stop_nodes(3)
        subprocess.run(["umount", path], check=True)
        cluster.start_nodes(3)
        time.sleep(10)
        print(
            f"/-/ready: {cluster.send_request(3, 'GET', '/-/ready').status}; shard files on the parent file system: {count_shard_files(path)}"
        )
        return count_shard_files(path) > 0


run_scenario(run_format)
