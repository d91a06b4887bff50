"""A backup of a grown cluster is restored onto other hosts for a drill. The copy moves to four new nodes, and its removed nodes are stopped.

The running original must be unaffected. --control leaves the copy's removed nodes running.
"""

import collections
import copy
import shutil
import time

from harness.mounted_cluster import Cluster, map_parallel, run_scenario, wait_until

KEYS = [f"key{number:03}" for number in range(100)]


def count_statuses(cluster, index, method):
    responses = map_parallel(
        lambda key: cluster.send_request(index, method, f"/data/{key}", timeout_seconds=10),
        KEYS,
        len(KEYS),
    )
    return dict(collections.Counter(response.status for response in responses))


def add_nodes(cluster, node_count):
    indexes = cluster.append_nodes(node_count, disk_count=1)
    cluster.check_command("cluster", "add")
    cluster.check_command("cluster", "wait")
    return indexes


def copy_cluster(original):
    restored = copy.deepcopy(original)
    restored.directory, restored.subnet = original.directory / "restored", "127.251.0"
    restored.directory.mkdir()
    shutil.copy(original.directory / "secrets.toml", restored.directory)
    text = (original.directory / "cluster.toml").read_text()
    (restored.directory / "cluster.toml").write_text(text.replace(f'host = "{original.subnet}.', f'host = "{restored.subnet}.'))
    for index in restored.nodes:
        restored.install_files(index)
        restored.mount_drive(restored.get_disks(index)[0])
        shutil.copytree(
            original.get_disks(index)[0],
            restored.get_disks(index)[0],
            dirs_exist_ok=True,
        )
    return restored


def check_drill(is_control):
    with Cluster(node_count=4, disk_count=1, set_size=4, parity=1) as original:
        original.start_nodes(*original.nodes)
        original.wait_until_ready()
        original.create_bucket("data")
        original.put_objects(0, "data", KEYS)
        added_indexes = add_nodes(original, 4)
        original.stop_nodes(*original.nodes)
        with copy_cluster(original) as restored:
            for cluster in (original, restored):
                cluster.start_nodes(*cluster.nodes)
                if cluster is restored:
                    cluster.check_command("restore", "--confirm")
                cluster.wait_until_ready()
                assert count_statuses(cluster, 0, "GET") == {200: len(KEYS)}
            new_indexes = add_nodes(restored, 4)
            restored.check_command("cluster", "remove", *map(original.get_name, original.nodes))
            restored.check_command("cluster", "wait")
            if not is_control:
                restored.stop_nodes(*original.nodes)
            wait_until(
                lambda: any(original.send_request(index, "GET", "/-/ready").status != 200 for index in added_indexes),
                30,
            )
            time.sleep(10)
            print("GET on the copy:", count_statuses(restored, new_indexes[0], "GET"))
        time.sleep(3)
        statuses = count_statuses(original, 0, "GET")
        check_status, output = original.run_command("status", "--check", "--wait", "10s")
        print(f"GET on the original: {statuses}; {check_status=}\n{output[:1500]}")
        if check_status != 0:
            original.stop_nodes(*original.nodes)
            original.start_nodes(*original.nodes)
            time.sleep(8)
            print(
                "GET after a restart of the original:",
                count_statuses(original, 0, "GET"),
            )
            print(
                *(original.send_request(index, "GET", "/-/ready")[:2] for index in original.nodes),
                sep="\n",
            )
        return statuses != {200: len(KEYS)} or check_status != 0


run_scenario(check_drill)
