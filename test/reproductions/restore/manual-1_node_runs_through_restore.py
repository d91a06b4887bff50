"""One storage node keeps running through a restore. It must answer from the restored buckets, or refuse.

--control stops that node too, as step 1 of "Restore a whole cluster" requires.
"""

import shutil
import subprocess
import time

from harness.mounted_cluster import Cluster, run_scenario, wait_until

RUNNING_NODE = 3


def get_statuses(cluster, path):
    return [cluster.send_request(index, "GET", path).status for index in cluster.nodes]


def check_restore(is_control):
    with Cluster(node_count=4, disk_count=1, set_size=4, parity=1) as cluster:
        cluster.start_nodes(*cluster.nodes)
        cluster.wait_until_ready()
        cluster.create_bucket("data")
        cluster.put_objects(0, "data", ["saved"])
        cluster.stop_nodes(*cluster.nodes)
        for index in cluster.nodes:
            shutil.copytree(cluster.get_disks(index)[0], cluster.directory / f"backup{index}")
        cluster.start_nodes(*cluster.nodes)
        cluster.wait_until_ready()

        # The reason for the restore: the bucket is deleted by mistake, and a pipeline creates it again.
        assert cluster.send_request(RUNNING_NODE, "DELETE", "/data/saved").status == 204
        assert cluster.send_request(RUNNING_NODE, "DELETE", "/data").status == 204
        cluster.create_bucket("data")
        cluster.put_objects(RUNNING_NODE, "data", ["later"])

        stopped_nodes = [index for index in cluster.nodes if is_control or index != RUNNING_NODE]
        cluster.stop_nodes(*stopped_nodes)
        for index in cluster.nodes:
            subprocess.run(["find", *cluster.get_disks(index), "-mindepth", "1", "-delete"], check=False)
        for index in cluster.nodes:
            shutil.copytree(cluster.directory / f"backup{index}", cluster.get_disks(index)[0], dirs_exist_ok=True)
        cluster.start_nodes(*stopped_nodes)
        # The running node may open its directory in the middle of the copy, and then start it again.
        assert wait_until(lambda: cluster.run_command("restore", "--confirm")[0] == 0, 60)
        cluster.check_command("status", "--check", "--wait", "60s")
        time.sleep(20)

        saved_statuses = get_statuses(cluster, "/data/saved")
        print(f"GET of the restored object: {saved_statuses}; listings: {[cluster.list_keys(index, 'data') for index in cluster.nodes]}")
        put_status = cluster.send_request(RUNNING_NODE, "PUT", "/data/new", body=b"new").status
        print(f"PUT on the running node: {put_status}; GET: {get_statuses(cluster, '/data/new')}")
        cluster.stop_nodes(RUNNING_NODE)
        cluster.start_nodes(RUNNING_NODE)
        cluster.wait_until_ready()
        new_statuses = get_statuses(cluster, "/data/new")
        print(f"GET after its restart: {new_statuses}")
        return 404 in saved_statuses or (put_status == 200 and 404 in new_statuses)


run_scenario(check_restore)
