"""A drill runs on the original's machines, with other hosts and disk paths but the same cache_dir. It revokes a key.

That key must keep working in the original, which may refuse to start until the drill's state directories are deleted.
--control gives the drill another cache_dir.
--clean deletes the state directories with the drill's names afterwards, as docs/operations.md says. The original
then starts with one unmounted drive, which must stay offline.
"""

import shutil
import subprocess
import sys
import time

from support import (
    Cluster,
    add_key,
    copy_disks,
    empty_caches,
    install_cluster_file,
    print_state,
    revoke_and_stop,
    run_scenario,
    start_service,
    start_until_healthy,
    wait_until,
)


def delete_drill_state_after_refusal(cluster):
    """Follow the advice of each node that exits and names the drill's state directory."""
    wait_until(lambda: all(process.poll() is not None for process in cluster.processes.values()), 10)
    for index in cluster.nodes:
        if cluster.processes[index].poll() is not None:
            path = cluster.get_path(index, "state") / f"{cluster.subnet}.{11 + index}"
            assert f"{path.name}/revocations.json has revocations" in (cluster.directory / f"{index}.log").read_text()
            print("refused start, deleting", path)
            shutil.rmtree(path)
            cluster.start_nodes(index)


def check_drill(is_control):
    with Cluster(node_count=4, disk_count=1, set_size=4, parity=1) as cluster:
        start_service(cluster)
        key, text = add_key(cluster), (cluster.directory / "cluster.toml").read_text()
        cluster.stop_nodes(*cluster.nodes)
        print_state(cluster, "before the drill:")
        copy_disks(cluster, "disk1", "restored1")
        drill_text = text.replace('"disk', '"restored')
        install_cluster_file(cluster, drill_text.replace('"cache"', '"drill-cache"') if is_control else drill_text, 11)
        empty_caches(cluster)
        start_until_healthy(cluster)
        revoke_and_stop(cluster, key)
        print_state(cluster, "after the drill:")
        empty_caches(cluster)
        path = cluster.get_disks(3)[0]
        if "--clean" in sys.argv:
            for index in cluster.nodes:
                shutil.rmtree(cluster.get_path(index, "state") / cluster.get_name(index))
            subprocess.run(["umount", path], check=True)

        install_cluster_file(cluster, text)
        cluster.start_nodes(*cluster.nodes)
        if "--clean" not in sys.argv:
            delete_drill_state_after_refusal(cluster)
        cluster.wait_until_ready([0, 1, 2])
        time.sleep(7)
        status = cluster.send_request(0, "GET", "/data/key", key=key).status
        names = [] if path.is_mount() else sorted(entry.name for entry in path.iterdir())
        print(f"GET with the key in the original: {status}; on the parent file system: {names}")
        print("key rotate:", cluster.run_command("key", "rotate", key[0])[0])
        assert status in (200, 403)
        return status == 403 or bool(names)


run_scenario(check_drill)
