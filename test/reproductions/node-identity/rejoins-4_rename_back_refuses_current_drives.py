"""The added nodes get other addresses, and later their first ones again. They keep their drives, which are current. The cluster must serve.

--control uses a third set of addresses instead. --one renames a single node.
"""

import collections
import sys
import time

from harness.mounted_cluster import Cluster, map_parallel, run_scenario, wait_until

KEYS = [f"key{number:02}" for number in range(40)]


def restart_with_addresses(cluster, initial_text, renamed_nodes, offset):
    """Add offset to the last byte of the address of each of renamed_nodes."""
    cluster.stop_nodes(*list(cluster.processes))
    text = initial_text
    for index in renamed_nodes if offset else []:
        if not cluster.get_path(index + offset).exists():
            cluster.get_path(index + offset).symlink_to(cluster.get_path(index))
        text = cluster.replace_host(text, index, index + offset)
    (cluster.directory / "cluster.toml").write_text(text)
    nodes = [index + offset * (index in renamed_nodes) for index in cluster.nodes]
    for index in nodes:
        cluster.install_files(index)
    cluster.start_nodes(*nodes)
    is_ready = wait_until(lambda: all(cluster.send_request(index, "GET", "/-/ready").status == 200 for index in nodes), 40)
    time.sleep(3)
    statuses = collections.Counter(map_parallel(lambda key: cluster.send_request(0, "GET", f"/data/{key}").status, KEYS, len(KEYS)))
    print(f"{offset=}: {is_ready=}, GET: {dict(statuses)}, PUT: {cluster.send_request(0, 'PUT', '/data/probe').status}")
    return is_ready and statuses == {200: len(KEYS)}


def check_rename_back(is_control):
    with Cluster(node_count=4, disk_count=1, set_size=4, parity=1) as cluster:
        cluster.start_nodes(*cluster.nodes)
        cluster.wait_until_ready()
        cluster.create_bucket("data")
        cluster.put_objects(0, "data", KEYS)
        added = cluster.append_nodes(2, 1)
        cluster.check_command("cluster", "add")
        cluster.check_command("cluster", "wait")
        print("nodes of the sets:", [[disk["node"] for disk in entry["disks"]] for entry in cluster.get_table(0)["sets"]])
        text, renamed_nodes = (cluster.directory / "cluster.toml").read_text(), added[:1] if "--one" in sys.argv else added
        assert restart_with_addresses(cluster, text, renamed_nodes, 20)
        if restart_with_addresses(cluster, text, renamed_nodes, 40 if is_control else 0):
            return False
        print(cluster.run_command("status")[1])
        print("after the restart that status asks for:")
        restart_with_addresses(cluster, text, renamed_nodes, 0)
        print("with the second addresses again:")
        restart_with_addresses(cluster, text, renamed_nodes, 20)
        return True


run_scenario(check_rename_back)
