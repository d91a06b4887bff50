""""recover" lists an intact current object as a lost version, and advises its removal by id. --control leaves out the hidden entry."""

import os
import re

from harness.installed_cluster import wait_until
from harness.operated_cluster import IS_CONTROL, OperatedCluster, run_reproduction


def run_scenario():
    with OperatedCluster(4, 1, 4, 1) as cluster:
        cluster.start_service()
        cluster.enable_versioning("data")
        body = os.urandom(100_000)
        if not IS_CONTROL:
            version_id = cluster.send_checked(0, "PUT", "/data/report", body=body).headers["x-amz-version-id"]
            marker_id = cluster.send_checked(0, "DELETE", "/data/report").headers["x-amz-version-id"]
        # While one node restarts, a user undoes the delete. In the control, the user uploads the object instead.
        cluster.stop_nodes(3)
        if IS_CONTROL:
            version_id = cluster.send_checked(0, "PUT", "/data/report", body=body).headers["x-amz-version-id"]
        else:
            cluster.send_checked(0, "DELETE", "/data/report", {"versionId": marker_id})
        cluster.start_nodes(3)
        cluster.wait_until_healthy()

        for index in (1, 2):
            cluster.replace_drive(cluster.get_disks(index)[0])
        assert wait_until(lambda: sum(disk.get("blank", False) for disk in cluster.get_status()["sets"][0]["disks"]) == 2, 30)
        print(output := cluster.run_checked("recover", "--set=0", "--confirm"))
        assert wait_until(lambda: cluster.send_request(0, "GET", "/data/report", {"versionId": version_id})[:2] == (200, body), 20)
        lost_ids = re.findall(r"^lost version (\S+):", output, re.MULTILINE)
        if version_id not in lost_ids:
            return False, "the intact version is not listed as lost"
        cluster.send_checked(0, "DELETE", "/data/report", {"versionId": version_id})
        status = cluster.send_request(0, "GET", "/data/report").status
        return True, f"version {version_id} reads correctly but is listed as lost; after the advised removal by id, GET answers {status}"


run_reproduction(run_scenario)
