"""A gateway that has missed "restore --confirm" serves nothing, but /-/ready is 200. --control starts it before that command."""

import subprocess
import time

from harness.installed_cluster import wait_until
from harness.operated_cluster import IS_CONTROL, OperatedCluster, run_reproduction

GATEWAY = 4


def run_scenario():
    with OperatedCluster(4, 1, 4, 1, gateway_count=1) as cluster:
        cluster.start_service()
        cluster.send_checked(GATEWAY, "PUT", "/data/key", body=b"content")
        cluster.stop_nodes(*cluster.nodes)
        disks = [cluster.get_disks(index)[0] for index in cluster.storage_nodes]
        for disk in disks:
            subprocess.run(["rsync", "-aH", f"{disk}/", f"{disk}.backup/"], check=True)
        cluster.start_nodes(*cluster.nodes)
        cluster.wait_until_healthy()
        cluster.stop_nodes(*cluster.nodes)
        for disk in disks:
            cluster.empty_directory(disk)
            subprocess.run(["rsync", "-aH", f"{disk}.backup/", f"{disk}/"], check=True)
        cluster.start_nodes(*(cluster.nodes if IS_CONTROL else cluster.storage_nodes))
        time.sleep(2)
        cluster.run_checked("restore", "--confirm")
        if not IS_CONTROL:
            cluster.start_nodes(GATEWAY)
        assert wait_until(lambda: cluster.send_request(GATEWAY, "GET", "/-/ready").status != 0, 20)
        time.sleep(5)
        get_status = cluster.send_request(GATEWAY, "GET", "/data/key").status
        ready_status = cluster.send_request(GATEWAY, "GET", "/-/ready").status
        return ready_status == 200 and get_status != 200, f"the gateway answers GET with {get_status}, and /-/ready with {ready_status}"


run_reproduction(run_scenario)
