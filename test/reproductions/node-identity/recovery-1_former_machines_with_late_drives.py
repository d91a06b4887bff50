"""Added nodes move to other hosts. The other nodes get the outdated cluster file again, and the former machines boot.

Their drives appear 3 s after the start, and they restart once. They must neither serve nor take their nodes back,
whether the new machines run or not. --control leaves the former machines off.
"""

import collections
import shutil
import subprocess
import time

from harness.mounted_cluster import Cluster, map_parallel, run_scenario

KEYS = [f"key{number:02}" for number in range(40)]


def count_missing_keys(cluster, label):
    statuses = collections.Counter(map_parallel(lambda key: cluster.send_request(0, "GET", f"/data/{key}").status, KEYS, len(KEYS)))
    print(f"GETs {label}: {dict(statuses)}")
    return statuses[404]


def check_former_machines(is_control):
    with Cluster(node_count=4, disk_count=1, set_size=4, parity=1) as cluster:
        initial = list(cluster.nodes)
        cluster.start_nodes(*initial)
        cluster.wait_until_ready()
        cluster.create_bucket("data")
        former = cluster.append_nodes(4, 1)
        cluster.check_command("cluster", "add")
        cluster.check_command("cluster", "wait")

        cluster.stop_nodes(*cluster.nodes)
        current, cluster_file = [index + 20 for index in former], cluster.directory / "cluster.toml"
        outdated_text = cluster_file.read_text()
        for source, target in zip(former, current, strict=True):
            shutil.copytree(cluster.get_path(source), cluster.get_path(target), ignore=shutil.ignore_patterns("state", "created-*"))
            cluster_file.write_text(cluster.replace_host(cluster_file.read_text(), source, target))
        cluster.nodes = initial + current
        for index in cluster.nodes:
            cluster.install_files(index)
        cluster.start_nodes(*cluster.nodes)
        cluster.wait_until_ready()
        cluster.put_objects(0, "data", KEYS)
        time.sleep(3)

        cluster.stop_nodes(*cluster.nodes)
        for index in initial:
            cluster.get_path(index, "cluster.toml").write_text(outdated_text)
        cluster.start_nodes(*initial)
        cluster.wait_until_ready()
        former = [] if is_control else former
        for index in former:
            drive = cluster.get_path(index, "disk1")
            shutil.copytree(drive, cluster.get_path(index, "absent"), ignore=shutil.ignore_patterns("created-*"))
            subprocess.run(["umount", drive], check=True)
            drive.rmdir()
            shutil.rmtree(cluster.get_path(index, "state"))
        cluster.start_nodes(*former)
        time.sleep(3)
        for index in former:
            cluster.get_path(index, "absent").rename(cluster.get_path(index, "disk1"))
        time.sleep(10)
        missing_count = count_missing_keys(cluster, "after the drives have appeared")
        cluster.stop_nodes(*former)
        cluster.start_nodes(*former)
        time.sleep(10)
        missing_count += count_missing_keys(cluster, "after the restart")

        cluster.stop_nodes(*former)
        cluster.start_nodes(*current)
        time.sleep(5)
        cluster.start_nodes(*former)
        time.sleep(10)
        missing_count += count_missing_keys(cluster, "beside the new machines")
        hosts = [node["host"] for node in cluster.get_table(0)["nodes"][len(initial) :]]
        print("hosts in the table:", hosts)
        return missing_count > 0 or hosts != [cluster.get_name(index) for index in current]


run_scenario(check_former_machines)
