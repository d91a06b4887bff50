""""restore --confirm" exits with 1 and checks no object if the backup was taken during a move. --control lets the move finish first."""

import os
import subprocess
import time

from harness.operated_cluster import IS_CONTROL, OperatedCluster, run_reproduction


def run_scenario():
    with OperatedCluster(4, 1, 4, 1, server_flags=["--maintenance-move-bytes-per-second=1MiB"]) as cluster:
        cluster.start_service()
        for number in range(8):
            cluster.send_checked(0, "PUT", f"/data/key{number}", body=os.urandom(3 << 20))
        (machine,) = cluster.append_nodes(1)
        cluster.run_checked("cluster", "add", machine=machine)
        if IS_CONTROL:
            cluster.run_checked("cluster", "wait", machine=machine)
        cluster.stop_nodes(*cluster.nodes)
        for index in cluster.nodes:
            cluster.install_files(index)
            disk = cluster.get_disks(index)[0]
            backup = disk.rename(disk.with_name("backup"))
            subprocess.run(["rsync", "-aH", f"{backup}/", f"{disk}/"], check=True)
        # Without the limit, the move ends before the command's check.
        cluster.server_flags = []
        cluster.start_nodes(*cluster.nodes)
        time.sleep(3)
        exit_status, output = cluster.run_command("restore", "--confirm")
        print(output)
        if exit_status == 0:
            return False, "the restore read every object"
        assert "does not serve" in output
        return True, f"restore --confirm exits with {exit_status}; its advice gives: {cluster.run_command('recover', '--set=0')[1]}"


run_reproduction(run_scenario)
