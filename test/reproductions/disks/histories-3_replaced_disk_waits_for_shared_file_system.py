"""After "disk replace", a disk stays offline until its whole file system is synced, with the writes of other programs.

strace delays each syncfs of the node by 40 s, as a saturated file system does. --control delays it by 1 ms.
"""

import signal
import subprocess
import sys

from harness.growth_cluster import BINARY, Cluster, exit_with_result, print_log

KEYS = [f"key{index:05}" for index in range(300)]
REPEAT_COUNT = 75_000  # Each object has a shard file.
SYNC_DELAY_MS = 1 if "--control" in sys.argv else 40_000


def run_test():
    with Cluster(node_count=4, disks_per_node=1, set_size=4, parity=1) as cluster:
        cluster.start_service()
        cluster.kill_nodes(3, signal_number=signal.SIGTERM)
        options = [
            "-D",
            "-f",
            "-qq",
            "--seccomp-bpf",
            "-o",
            "/dev/null",
            "-e",
            "trace=syncfs",
            "-e",
            f"inject=syncfs:delay_enter={SYNC_DELAY_MS}ms",
        ]
        command = [
            "strace",
            *options,
            BINARY,
            "server",
            "--cluster",
            cluster.node_files[3],
            "--node",
            cluster.names[3],
            "--runtime-max-procs=2",
        ]
        with cluster.get_log_path(3).open("ab") as log:
            cluster.processes[3] = subprocess.Popen(command, stdout=log, stderr=log)
        assert cluster.wait_until_ready()
        cluster.put_objects(0, KEYS, REPEAT_COUNT)
        assert cluster.run_command("status", "--check", "--wait", "30s")[0] == 0

        status, output = cluster.run_command("disk", "replace", cluster.names[3], str(cluster.get_drive_path(3, 0)))
        assert status == 0, output
        status, output = cluster.run_command("status", "--check", "--wait", "35s")
        print_log(output)
        return int(status != 0 and "the drive does not respond" in output)


exit_with_result(run_test)
