"""Added nodes start on new hosts, whose empty drives appear 3 s later, and restart once. They must not take the nodes.

The operator then returns to the former machines and cluster file, and all objects must be served. --control has the empty drives present at the start.
"""

import collections
import time

from harness.mounted_cluster import Cluster, map_parallel, run_scenario, wait_until

KEYS = [f"key{number:02}" for number in range(40)]


def install_file(cluster, text, nodes):
    cluster.stop_nodes(*list(cluster.processes))
    (cluster.directory / "cluster.toml").write_text(text)
    for index in nodes:
        cluster.install_files(index)


def check_empty_drives(is_control):
    with Cluster(node_count=4, disk_count=1, set_size=4, parity=1) as cluster:
        initial = list(cluster.nodes)
        cluster.start_nodes(*initial)
        cluster.wait_until_ready()
        cluster.create_bucket("data")
        cluster.put_objects(0, "data", KEYS)
        former = cluster.append_nodes(4, 1)
        cluster.check_command("cluster", "add")
        cluster.check_command("cluster", "wait")
        current = [index + 20 for index in former]
        new_text = former_text = (cluster.directory / "cluster.toml").read_text()
        for source, target in zip(former, current, strict=True):
            new_text = cluster.replace_host(new_text, source, target)

        install_file(cluster, new_text, initial + current)
        cluster.start_nodes(*initial)
        cluster.wait_until_ready()
        if not is_control:
            cluster.start_nodes(*current)
            time.sleep(3)
        for index in current:
            cluster.mount_drive(cluster.get_path(index, "disk1"))
        if is_control:
            cluster.start_nodes(*current)
        time.sleep(8)
        cluster.stop_nodes(*current)
        cluster.start_nodes(*current)
        time.sleep(5)
        print("exit statuses of the new machines:", [cluster.processes[index].poll() for index in current])
        print("hosts in the table:", [node["host"] for node in cluster.get_table(0)["nodes"][len(initial) :]])

        install_file(cluster, former_text, initial + former)
        cluster.start_nodes(*initial, *former)
        is_ready = wait_until(lambda: all(cluster.send_request(index, "GET", "/-/ready").status == 200 for index in former), 36)
        statuses = collections.Counter(map_parallel(lambda key: cluster.send_request(0, "GET", f"/data/{key}").status, KEYS, len(KEYS)))
        print(f"former machines: {is_ready=}, exit statuses {[cluster.processes[index].poll() for index in former]}, GET: {dict(statuses)}")
        print((cluster.directory / f"{former[0]}.log").read_text().splitlines()[-1])
        return statuses != {200: len(KEYS)}


run_scenario(check_empty_drives)
