"""A cluster grows, and is restored to before that. Its rolling backup is refreshed in place (rsync -a) before and after.

That backup is restored, and the cluster grows again. It must keep the objects of the backup. --control refreshes with rsync --delete.
"""

import collections
import subprocess

from harness.mounted_cluster import Cluster, map_parallel, run_scenario, wait_until


def copy_directory(source, destination, *flags):
    subprocess.run(["rsync", "-aH", *flags, f"{source}/", f"{destination}/"], check=True)


def check_growth(is_control):
    first_keys, abandoned_keys, later_keys = (
        [f"{prefix}{number:04}" for number in range(300)] for prefix in ("first", "abandoned", "later")
    )
    with Cluster(4, 1, 4, 1) as cluster:
        original_nodes = list(cluster.nodes)
        original_file = (cluster.directory / "cluster.toml").read_text()

        def refresh_backup(name):
            cluster.stop_nodes(*cluster.nodes)
            for index in original_nodes:
                copy_directory(cluster.get_disks(index)[0], cluster.get_path(index, name), *["--delete"] * is_control)

        def start_cluster():
            cluster.start_nodes(*cluster.nodes)
            cluster.check_command("status", "--check", "--wait", "60s")

        def restore_backup(name):
            for index in cluster.nodes:
                cluster.replace_drive(cluster.get_disks(index)[0])
            (cluster.directory / "cluster.toml").write_text(original_file)
            cluster.nodes, cluster.storage_nodes = list(original_nodes), list(original_nodes)
            for index in original_nodes:
                cluster.install_files(index)
                copy_directory(cluster.get_path(index, name), cluster.get_disks(index)[0])
            cluster.start_nodes(*cluster.nodes)
            cluster.check_command("restore", "--confirm")
            cluster.check_command("status", "--check", "--wait", "60s")

        def grow_cluster():
            cluster.append_nodes(1, 1)
            cluster.check_command("cluster", "add")
            return cluster.run_command("cluster", "wait", timeout_seconds=60)

        start_cluster()
        cluster.create_bucket("data")
        cluster.put_objects(0, "data", first_keys)
        refresh_backup("archive")
        start_cluster()
        cluster.put_objects(0, "data", abandoned_keys)
        assert grow_cluster()[0] == 0
        refresh_backup("rolling")
        restore_backup("archive")
        cluster.put_objects(0, "data", later_keys)
        refresh_backup("rolling")
        restore_backup("rolling")
        assert cluster.list_keys(0, "data") == first_keys + later_keys
        print(sorted(path.name for path in cluster.get_disks(0)[0].iterdir()))
        status, output = grow_cluster()
        print("cluster wait:", status, output)
        is_healthy = wait_until(lambda: cluster.run_command("status", "--check")[0] == 0, 20)
        print(cluster.run_command("status")[1])
        counts = [
            collections.Counter(
                map_parallel(lambda key: cluster.send_request(2, "GET", f"/data/{key}", timeout_seconds=2).status, keys, 32)
            )
            for keys in (first_keys, abandoned_keys, later_keys)
        ]
        print("GET statuses of the first, abandoned and later keys:", *counts)
        if status != 0 or not is_healthy or [set(count) for count in counts] != [{200}, {404}, {200}]:
            print(
                *[
                    line[:400]
                    for line in (cluster.directory / "0.log").read_text().splitlines()
                    if '"INFO"' not in line and "S3 request" not in line
                ][-5:],
                sep="\n",
            )
            return True
        return cluster.list_keys(0, "data") != first_keys + later_keys


run_scenario(check_growth)
