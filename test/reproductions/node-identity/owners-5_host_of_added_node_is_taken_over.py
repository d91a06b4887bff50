"""Each machine of a grown cluster gets the address of the next one, as in operations-4b. All nodes must start, and serve the objects.

--control gives them unused addresses.
"""

import collections
import time

from harness.mounted_cluster import Cluster, map_parallel, run_scenario
from harness.state_directories import print_log_tail, start_service, wait_for_readiness

KEYS = [f"key{number:02}" for number in range(40)]


def check_new_hosts(is_control):
    with Cluster(node_count=4, disk_count=1, set_size=4, parity=1) as cluster:
        start_service(cluster)
        cluster.put_objects(0, "data", KEYS)
        added = cluster.append_nodes(2, 1)
        cluster.check_command("cluster", "add")
        cluster.check_command("cluster", "wait")
        cluster.stop_nodes(*cluster.nodes)
        cluster_file, offset = cluster.directory / "cluster.toml", 10 if is_control else 1
        text = cluster_file.read_text().replace(
            f'host = "{cluster.subnet}.{{1..4}}"', f'host = "{cluster.subnet}.{{{1 + offset}..{4 + offset}}}"'
        )
        for index in reversed(added):
            text = cluster.replace_host(text, index, index + offset)
        cluster_file.write_text(text)
        cluster.get_name = lambda index: f"{cluster.subnet}.{index + 1 + offset}"
        for index in cluster.nodes:
            cluster.install_files(index)
        cluster.start_nodes(*cluster.nodes)
        for _ in range(3):
            if wait_for_readiness(cluster, cluster.nodes, 15):
                return any(cluster.send_request(0, "GET", f"/data/{key}").body != key.encode() for key in KEYS)
            exited = [index for index in cluster.nodes if cluster.processes[index].poll() is not None]
            print("exited nodes:", exited)
            cluster.start_nodes(*exited)
        time.sleep(2)
        for index in exited:
            print_log_tail(cluster, index, 1)
        print("GET:", collections.Counter(map_parallel(lambda key: cluster.send_request(0, "GET", f"/data/{key}").status, KEYS, len(KEYS))))
        print("listing:", cluster.send_request(0, "GET", "/data", {"list-type": "2"}).status)
        return True


run_scenario(check_new_hosts)
