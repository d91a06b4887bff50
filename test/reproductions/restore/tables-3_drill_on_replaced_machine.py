"""A drill changes every host, and gives one added node the machine that the original has replaced. The original must be unaffected.

--control gives that node an unused host too.
"""

import collections
import shutil
import subprocess
import time

from harness.mounted_cluster import Cluster, map_parallel, run_scenario

REPLACED_NODE, REPLACEMENT_NODE, COPY_OFFSET = 4, 20, 100


def replace_hosts(cluster, text, targets):
    for source, target in targets.items():
        text = cluster.replace_host(text, source, target)
    return text


def check_drill(is_control):
    with Cluster(node_count=4, disk_count=1, set_size=4, parity=1) as cluster:
        cluster.start_nodes(*cluster.nodes)
        cluster.wait_until_ready()
        cluster.create_bucket("data")
        cluster.append_nodes(4, 1)
        cluster.check_command("cluster", "add")
        cluster.check_command("cluster", "wait")

        # One added machine is replaced by one with another host, which gets its drive.
        cluster.stop_nodes(*cluster.nodes)
        cluster_file = cluster.directory / "cluster.toml"
        cluster_file.write_text(replace_hosts(cluster, cluster_file.read_text(), {REPLACED_NODE: REPLACEMENT_NODE}))
        cluster.nodes[REPLACED_NODE] = REPLACEMENT_NODE
        for index in cluster.nodes:
            cluster.install_files(index)
        shutil.copytree(cluster.get_path(REPLACED_NODE, "disk1"), cluster.get_path(REPLACEMENT_NODE, "disk1"))
        cluster.start_nodes(*cluster.nodes)
        cluster.wait_until_ready(timeout_seconds=20)
        keys = [f"key{number:02}" for number in range(40)]
        cluster.put_objects(0, "data", keys)

        cluster.stop_nodes(*cluster.nodes)
        copies = {index: index + COPY_OFFSET for index in cluster.nodes}
        if not is_control:
            copies[REPLACEMENT_NODE] = REPLACED_NODE
        copy_text = replace_hosts(cluster, cluster_file.read_text(), copies).replace(".{1..4}", ".{101..104}")
        assert "{101..104}" in copy_text
        for source, target in copies.items():
            directory = cluster.directory / f"copy{target}"
            shutil.copytree(cluster.get_path(source), directory, ignore=shutil.ignore_patterns("state", "cache"))
            (directory / "cluster.toml").write_text(copy_text)
        cluster.start_nodes(*cluster.nodes)
        cluster.wait_until_ready()

        for target in sorted(copies.values(), key=lambda index: index != copies[REPLACEMENT_NODE]):
            path = cluster.directory / f"copy{target}" / "cluster.toml"
            cluster.start_process(
                target, ["server", "--cluster", path, "--node", cluster.find_node_name(path, target), "--runtime-max-procs=2"]
            )
            time.sleep(5 if target == copies[REPLACEMENT_NODE] else 0.5)
        time.sleep(15)
        print("restore of the copy:", subprocess.run([cluster.binary, "restore", "--confirm", "--cluster", path], check=False).returncode)
        print("/-/ready of the copy:", [cluster.send_request(index, "GET", "/-/ready")[:2] for index in copies.values()])
        statuses = map_parallel(lambda key: cluster.send_request(copies[REPLACEMENT_NODE], "DELETE", f"/data/{key}").status, keys, 40)
        print("DELETEs in the copy:", dict(collections.Counter(statuses)))
        time.sleep(10)
        cluster.stop_nodes(*copies.values())
        time.sleep(5)
        print("status --check of the original:", *cluster.run_command("status", "--check"))
        statuses = collections.Counter(map_parallel(lambda key: cluster.send_request(0, "GET", f"/data/{key}").status, keys, 40))
        print("GETs in the original:", dict(statuses))
        return statuses[200] < len(keys)


run_scenario(check_drill)
