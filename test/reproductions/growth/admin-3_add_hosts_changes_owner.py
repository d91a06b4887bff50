"""Root runs "cluster add --hosts" on a cluster file of mode 0640 that the service user owns, and the node restarts.

--control omits the command.
"""

import os
import shutil
import subprocess

from harness.mounted_cluster import Cluster, run_scenario, wait_until

SERVICE_USER_ID = 65534


def start_as_service_user(cluster):
    """Return whether node 0 becomes ready."""
    command = [
        cluster.binary,
        "server",
        "--cluster",
        cluster.get_path(0, "cluster.toml"),
        "--node",
        cluster.get_name(0),
        "--runtime-log-level=error",
    ]
    process = cluster.processes[0] = subprocess.Popen(command, user=SERVICE_USER_ID, group=SERVICE_USER_ID, extra_groups=[])
    cluster.start_creation()
    assert wait_until(lambda: process.poll() is not None or cluster.send_request(0, "GET", "/-/ready").status == 200, 60)
    return process.poll() is None


def run_restart(is_control):
    with Cluster(node_count=1, disk_count=4, set_size=4, parity=1) as cluster:
        cluster.binary = shutil.copy(cluster.binary, cluster.directory)
        path = cluster.get_path(0, "cluster.toml")
        os.chmod(path, 0o640)
        subprocess.run(["chown", "-R", f"{SERVICE_USER_ID}:{SERVICE_USER_ID}", cluster.directory], check=True)
        assert start_as_service_user(cluster)
        if not is_control:
            print(cluster.check_command("cluster", "add", "--hosts", cluster.get_name(1), "--disks", "disk{1..4}", machine=0))
        print(f"uid={path.stat().st_uid}, gid={path.stat().st_gid}, expected {SERVICE_USER_ID}")
        cluster.stop_nodes(0)
        return not start_as_service_user(cluster)


run_scenario(run_restart)
