"""After deletes are undone by removing their markers, a replaced drive of the same size can never be rebuilt. --control deletes nothing."""

import contextlib
import os
import shutil
import subprocess

from harness.installed_cluster import wait_until
from harness.operated_cluster import IS_CONTROL, OperatedCluster, run_reproduction

DRIVE_MIB, OBJECT_COUNT, OBJECT_SIZE = 240, 64, 6 << 20


def mount_drive(path):
    subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={DRIVE_MIB}m", "tmpfs", path], check=True)


def get_used_percent(path):
    usage = shutil.disk_usage(path)
    return round(100 * usage.used / usage.total)


def run_scenario():
    with OperatedCluster(4, 1, 4, 1) as cluster, contextlib.ExitStack() as cleanup:
        paths = [cluster.get_disks(index)[0] for index in cluster.nodes]
        for index, path in enumerate(paths):
            shutil.rmtree(cluster.get_path(index))
            cluster.install_files(index)
            path.mkdir()
            mount_drive(path)
            cleanup.callback(subprocess.run, ["umount", "--lazy", path])
            assert (result := cluster.format_node(index))[0] == 0, result
        cluster.start_service()
        cluster.enable_versioning("data")
        body = os.urandom(OBJECT_SIZE)
        for number in range(OBJECT_COUNT):
            cluster.send_checked(0, "PUT", f"/data/key{number}", body=body)
        for number in range(0 if IS_CONTROL else OBJECT_COUNT):
            marker_id = cluster.send_checked(0, "DELETE", f"/data/key{number}").headers["x-amz-version-id"]
            cluster.send_checked(0, "DELETE", f"/data/key{number}", {"versionId": marker_id})
        assert len(cluster.list_versions("data")) == OBJECT_COUNT
        cluster.wait_until_healthy()
        print("used percent before the replacement:", list(map(get_used_percent, paths)))

        subprocess.run(["umount", "--lazy", paths[2]], check=True)
        mount_drive(paths[2])
        assert wait_until(lambda: any(paths[2].iterdir()), 30)
        exit_status, output = cluster.run_command("status", "--check", "--wait=75s")
        print(output)
        used_percents = list(map(get_used_percent, paths))
        if exit_status == 0:
            return False, f"the drive is rebuilt; used percent: {used_percents}"
        status = cluster.get_status()["sets"][0]
        assert status["disks"][2]["full"], status
        return True, f"the new drive is full and still healing, MAY LOSE is {status['fault_tolerance']}; used percent: {used_percents}"


run_reproduction(run_scenario)
