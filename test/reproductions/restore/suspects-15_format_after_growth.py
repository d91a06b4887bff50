"""A cluster of 4 nodes has grown to 8 (two sets). The first four machines are reinstalled, formatted with the first cluster file, and start 12 s before the others.
Reads must get 503 or the object. --control does not format. With ORDER=together all nodes start at once."""

import collections
import os
import shutil
import time

from harness.installed_cluster import Cluster, map_parallel, run_scenario

ORDER = os.environ.get("ORDER", "formatted-first")


def run_reinstall(is_control):
    with Cluster(node_count=4, disk_count=1, set_size=4, parity=1) as cluster:
        cluster.start_service()
        keys = [f"k{number:03}" for number in range(200)]
        cluster.put_objects(0, "data", keys)
        cluster_file, members, others = cluster.directory / "cluster.toml", [0, 1, 2, 3], [4, 5, 6, 7]
        first_text = cluster_file.read_text()
        cluster_file.write_text(
            first_text
            + f'\n[[nodes]]\nhost = "{cluster.subnet}.{{5..8}}"\ndisks = ["disk1"]\ncache_dir = "cache"\nadded = true\ns3_port = 19000\nrpc_port = 19001\nmetrics_port = 19002\n'
        )
        cluster.nodes, cluster.storage_nodes = members + others, members + others
        for index in others:
            cluster.install_files(index)
            assert cluster.format_node(index)[0] == 0
        cluster.start_nodes(*others)
        time.sleep(3)
        response = cluster.send_request(
            4, "POST", "/-/admin/cluster/change", {"add": ",".join(map(cluster.get_name, others)), "confirm": "true"}
        )
        assert response.status == 200 and cluster.run_command("cluster", "wait")[0] == 0, response[:2]
        cluster.stop_nodes(*cluster.nodes)
        for index in members:
            shutil.rmtree(cluster.get_path(index))
            cluster.install_files(index)
            cluster.get_path(index, "cluster.toml").write_text(first_text)
            cluster.get_disks(index)[0].mkdir() if is_control else print(cluster.format_node(index))
        first, second = {"together": (cluster.nodes, []), "formatted-first": (members, others)}[ORDER]
        cluster.start_nodes(*first)
        time.sleep(12)
        print("before the second group: GET", (early := cluster.send_request(0, "GET", "/data/k000"))[:2])
        cluster.start_nodes(*second)
        time.sleep(20)
        has_violation = early.status == 404
        for index in (0, 4):
            counts = collections.Counter(map_parallel(lambda key: cluster.send_request(index, "GET", f"/data/{key}").status, keys))
            listing = cluster.send_request(index, "GET", "/data", {"list-type": "2"})
            print(index, dict(counts), listing.status, cluster.send_request(index, "GET", "/-/ready")[:2])
            has_violation |= 404 in counts or listing.status in (200, 404)
        print(cluster.run_command("status")[1][:900], "\nstatus --check:", cluster.run_command("status", "--check")[0])
        return has_violation


run_scenario(run_reinstall)
