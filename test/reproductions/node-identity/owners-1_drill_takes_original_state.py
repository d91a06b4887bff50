"""A drill runs on the original's machines, with other hosts, disk paths and state_dir, but the same cache_dir. It revokes a key.

That key must keep working in the original. --control gives the drill another cache_dir.
--clean deletes the drill's state directories afterwards, as docs/operator/backup-and-restore.md says. The original
then starts with one unmounted drive, which must stay offline.
"""

import shutil
import subprocess
import sys
import time

from harness.mounted_cluster import Cluster, run_scenario
from harness.state_directories import (
    add_key,
    confirm_restore,
    copy_disks,
    install_cluster_file,
    print_state,
    revoke_and_stop,
    start_service,
)


def check_drill(is_control):
    with Cluster(node_count=4, disk_count=1, set_size=4, parity=1) as cluster:
        start_service(cluster)
        key, text = add_key(cluster), (cluster.directory / "cluster.toml").read_text()
        cluster.stop_nodes(*cluster.nodes)
        print_state(cluster, "before the drill:")
        copy_disks(cluster, "disk1", "restored1")
        drill_text = text.replace('"disk', '"restored').replace("\ncache_dir =", '\nstate_dir = "drill-state"\ncache_dir =')
        install_cluster_file(cluster, drill_text.replace('"cache"', '"drill-cache"') if is_control else drill_text, 11)
        confirm_restore(cluster)
        revoke_and_stop(cluster, key)
        print_state(cluster, "after the drill:")
        path = cluster.get_disks(3)[0]
        if "--clean" in sys.argv:
            for index in cluster.nodes:
                shutil.rmtree(cluster.get_path(index, "drill-state"))
            subprocess.run(["umount", path], check=True)

        install_cluster_file(cluster, text)
        cluster.start_nodes(*cluster.nodes)
        cluster.wait_until_ready([0, 1, 2])
        time.sleep(7)
        status = cluster.send_request(0, "GET", "/data/key", key=key).status
        names = [] if path.is_mount() else sorted(entry.name for entry in path.iterdir())
        print(f"GET with the key in the original: {status}; on the parent file system: {names}")
        print("key rotate:", cluster.run_command("key", "rotate", key[0])[0])
        assert status in (200, 403)
        return status == 403 or bool(names)


run_scenario(check_drill)
