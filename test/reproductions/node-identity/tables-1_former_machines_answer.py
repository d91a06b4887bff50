"""Added nodes move to other hosts, and their former machines boot again. No node may use those.

--control leaves the former machines off. --no-restart leaves the new machines running throughout.
"""

import shutil
import sys
import time

from harness.mounted_cluster import Cluster, run_scenario


def check_former_machines(is_control):
    with Cluster(node_count=4, disk_count=1, set_size=4, parity=1) as cluster:
        initial = list(cluster.nodes)
        cluster.start_nodes(*initial)
        cluster.wait_until_ready()
        cluster.create_bucket("data")
        former = cluster.append_nodes(4, 1)
        cluster.check_command("cluster", "add")
        cluster.check_command("cluster", "wait")

        # The added nodes are copied to new machines, and every running node gets the new cluster file.
        cluster.stop_nodes(*cluster.nodes)
        current = [index + 20 for index in former]
        cluster_file = cluster.directory / "cluster.toml"
        for source, target in zip(former, current, strict=True):
            shutil.copytree(cluster.get_path(source), cluster.get_path(target), ignore=shutil.ignore_patterns("state", "created-*"))
            cluster_file.write_text(cluster.replace_host(cluster_file.read_text(), source, target))
        cluster.nodes = initial + current
        for index in cluster.nodes:
            cluster.install_files(index)
        cluster.start_nodes(*cluster.nodes)
        cluster.wait_until_ready()
        earlier_keys = [f"earlier{number:02}" for number in range(40)]
        cluster.put_objects(0, "data", earlier_keys)

        if not is_control:
            cluster.start_nodes(*former)
        restarted = [] if "--no-restart" in sys.argv else current
        cluster.stop_nodes(*restarted)
        time.sleep(10)
        print("status --check:", *cluster.run_command("status", "--check"))
        statuses = [cluster.send_request(index, "GET", f"/data/{key}").status for key in earlier_keys for index in initial]
        print("GET of 40 acknowledged objects on 4 nodes:", {status: statuses.count(status) for status in set(statuses)})
        later_keys = [
            f"later{number:02}"
            for number in range(40)
            if cluster.send_request(number % 4, "PUT", f"/data/later{number:02}", body=b"x").status == 200
        ]

        if not is_control:
            cluster.stop_nodes(*former)
        cluster.start_nodes(*restarted)
        time.sleep(5)
        cluster.wait_until_ready()
        lost_count = sum(cluster.send_request(0, "GET", f"/data/{key}").status == 404 for key in later_keys)
        print(f"{lost_count} of {len(later_keys)} PUTs that were acknowledged afterwards are lost")
        return 404 in statuses or lost_count > 0


run_scenario(check_former_machines)
