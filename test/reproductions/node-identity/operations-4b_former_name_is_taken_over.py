"""Each machine gets the address of the next one, and one drive is not mounted at the next start. The disk must stay offline.

--control gives them unused addresses.
"""

import subprocess
import time

from harness.mounted_cluster import Cluster, run_scenario


def check_unmounted_drive(is_control):
    with Cluster(node_count=4, disk_count=1, set_size=4, parity=1) as cluster:
        cluster.start_nodes(*cluster.nodes)
        cluster.wait_until_ready()
        cluster.stop_nodes(*cluster.nodes)
        cluster_file, first = cluster.directory / "cluster.toml", 11 if is_control else 2
        cluster_file.write_text(cluster_file.read_text().replace("{1..4}", f"{{{first}..{first + 3}}}"))
        cluster.get_name = lambda index: f"{cluster.subnet}.{first + index}"
        for index in cluster.nodes:
            cluster.install_files(index)
        path = cluster.get_disks(3)[0]
        subprocess.run(["umount", path], check=True)
        cluster.start_nodes(*cluster.nodes)
        cluster.wait_until_ready([0, 1, 2])
        time.sleep(5)
        names = sorted(entry.name for entry in path.iterdir())
        print("under the mount point, on the parent file system:", names)
        return bool(names)


run_scenario(check_unmounted_drive)
