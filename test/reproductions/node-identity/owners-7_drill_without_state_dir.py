"""A drill runs on the original's machines, with other hosts, disk paths and cache_dir, but no state_dir. It revokes a key if it starts.

The original must then serve that key. With --same-cache it may first refuse to start, until its state directories are deleted.
"""

import shutil
import sys

from harness.mounted_cluster import Cluster, run_scenario, wait_until
from harness.state_directories import add_key, confirm_restore, copy_disks, install_cluster_file, revoke_and_stop, start_service


def is_start_refused(cluster: Cluster) -> bool:
    cluster.start_nodes(*cluster.nodes)
    is_refused = wait_until(
        lambda: all(process.poll() is not None for process in cluster.processes.values()),
        5,
    )
    cluster.stop_nodes(*cluster.nodes)
    assert not is_refused or "another copy of this node" in (cluster.directory / "0.log").read_text()
    return is_refused


def check_drill(_: bool) -> bool:
    shares_cache = "--same-cache" in sys.argv
    with Cluster(node_count=4, disk_count=1, set_size=4, parity=1) as cluster:
        start_service(cluster)
        key, text = add_key(cluster), (cluster.directory / "cluster.toml").read_text()
        cluster.stop_nodes(*cluster.nodes)
        copy_disks(cluster, "disk1", "restored1")
        install_cluster_file(
            cluster,
            text.replace('"disk', '"restored').replace('"cache"', '"cache"' if shares_cache else '"drill-cache"'),
            11,
        )
        if not is_start_refused(cluster):
            confirm_restore(cluster)
            revoke_and_stop(cluster, key)

        install_cluster_file(cluster, text)
        if shares_cache and is_start_refused(cluster):
            for index in cluster.nodes:
                shutil.rmtree(cluster.get_path(index, "state"))
        cluster.start_nodes(*cluster.nodes)
        return not wait_until(
            lambda: cluster.send_request(0, "GET", "/data/key", key=key).status == 200,
            20,
        )


run_scenario(check_drill)
