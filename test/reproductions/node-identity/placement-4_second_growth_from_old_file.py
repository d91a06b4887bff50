"""Four machines are added. Four more are appended to an original node's file, which lacks the first four entries.

The original nodes then get that file in the documented rolling restart. --control appends to the current file.
"""

import shutil
import time

from harness.mounted_cluster import Cluster, map_parallel, run_scenario


def run_growth(is_control):
    with Cluster(node_count=4, disk_count=1, set_size=4, parity=1) as cluster:
        cluster.start_nodes(*cluster.nodes)
        cluster.wait_until_ready()
        cluster.create_bucket("data")
        keys = [f"key{number:03}" for number in range(60)]
        cluster.put_objects(0, "data", keys)
        cluster.append_nodes(4, disk_count=1)
        cluster.check_command("cluster", "add")
        cluster.check_command("cluster", "wait")
        if not is_control:
            shutil.copy(cluster.get_path(0, "cluster.toml"), cluster.directory / "cluster.toml")
        indexes = cluster.append_nodes(4, disk_count=1, waits_until_ready=False)
        time.sleep(5)
        print("exit statuses of the new nodes:", [cluster.processes[index].poll() for index in indexes])
        for index in range(4):
            cluster.install_files(index)
            status, output = cluster.run_command("status", "--safe-to-stop", cluster.get_name(index), "--wait", "20s", machine=index)
            if status != 0:
                print(output)
                break
            cluster.stop_nodes(index)
            cluster.start_nodes(index)
            cluster.check_command("status", "--rejoined", cluster.get_name(index), "--wait", "30s", machine=index)
        time.sleep(10)
        print(cluster.run_command("status", machine=0)[1])
        statuses = map_parallel(lambda key: cluster.send_request(0, "GET", f"/data/{key}", timeout_seconds=15).status, keys, 60)
        print(f"{statuses.count(200)} of {len(keys)} GETs succeed; statuses {set(statuses)}")
        return set(statuses) != {200}


run_scenario(run_growth)
