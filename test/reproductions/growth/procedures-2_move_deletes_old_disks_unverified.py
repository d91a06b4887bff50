"""A move does not verify a version that becomes noncurrent after the switch, and deletes its old disks. --control overwrites after the move."""

import os

from harness.installed_cluster import wait_until
from harness.operated_cluster import IS_CONTROL, OperatedCluster, flip_byte, run_reproduction

FILLER_COUNT, FILLER_SIZE, OBJECT_SIZE = 30, 1200_000, 3000_000


def run_scenario():
    # The limit stands in for a large disk, whose verification takes hours.
    with OperatedCluster(4, 1, 4, 1, server_flags=["--maintenance-scrub-bytes-per-second=1MiB"]) as cluster:
        cluster.start_service()
        cluster.enable_versioning("data")
        for number in range(FILLER_COUNT):
            cluster.send_checked(0, "PUT", f"/data/a{number:02}", body=os.urandom(FILLER_SIZE))
        body = os.urandom(OBJECT_SIZE)
        version_id = cluster.send_checked(0, "PUT", "/data/z", body=body).headers["x-amz-version-id"]
        new_nodes = cluster.append_nodes(4)
        machine = new_nodes[-1]
        cluster.send_checked(machine, "POST", "/-/admin/cluster/change", {"add": cluster.join_names(new_nodes), "remove": cluster.join_names(range(4)), "confirm": "true"})
        assert wait_until(lambda: "have verified" in cluster.get_status(machine)["move"]["summary"], 60)
        # Two new drives have stored their copy wrongly. All four old disks are intact.
        for index in new_nodes[:2]:
            (path,) = cluster.find_shard_files(index, OBJECT_SIZE // 3, OBJECT_SIZE)
            flip_byte(path)
        if not IS_CONTROL:
            cluster.send_checked(machine, "PUT", "/data/z", body=b"new content")
        assert cluster.get_status(machine)["move"]["stage"] == "switching"
        print(cluster.run_checked("cluster", "wait", machine=machine).splitlines()[0])
        if IS_CONTROL:
            cluster.send_checked(machine, "PUT", "/data/z", body=b"new content")
        cluster.wait_until_healthy(machine)
        response = cluster.send_request(machine, "GET", "/data/z", {"versionId": version_id})
        if response[:2] == (200, body):
            return False, "the move rebuilt the damaged copies from the old disks"
        set_index = cluster.get_status(machine)["sets"][0]["index"]
        report = cluster.run_checked("recover", "--set", set_index, machine=machine)
        print(report)
        assert f"lost version {version_id}" in report, response[:2]
        return True, f"the move deleted the intact old disks without verifying version {version_id}, which is lost"


run_reproduction(run_scenario)
