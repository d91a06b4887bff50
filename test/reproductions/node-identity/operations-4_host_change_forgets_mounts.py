"""A machine gets another address, and its drive is not mounted at the next start. The disk must stay offline.

--control keeps the address.
"""

import subprocess
import time

from harness.mounted_cluster import Cluster, run_scenario


def check_unmounted_drive(is_control):
    with Cluster(node_count=4, disk_count=1, set_size=4, parity=1) as cluster:
        cluster.start_nodes(*cluster.nodes)
        cluster.wait_until_ready()
        cluster.create_bucket("data")
        cluster.put_objects(0, "data", [f"key{number}" for number in range(50)])
        cluster.stop_nodes(*cluster.nodes)
        if not is_control:
            cluster_file = cluster.directory / "cluster.toml"
            cluster_file.write_text(cluster_file.read_text().replace("{1..4}", "{11..14}"))
            hosts = [f"{cluster.subnet}.{number}" for number in range(11, 15)]
            cluster.get_name = hosts.__getitem__
            for index in cluster.nodes:
                cluster.install_files(index)
        path = cluster.get_disks(3)[0]
        subprocess.run(["umount", path], check=True)
        cluster.start_nodes(*cluster.nodes)
        time.sleep(10)
        print(*cluster.run_command("status", "--check"))
        names = sorted(entry.name for entry in path.iterdir())
        print("under the mount point, on the parent file system:", names)
        print("state directories:", sorted(entry.name for entry in cluster.get_path(3, "state").iterdir()))
        return bool(names)


run_scenario(check_unmounted_drive)
