"""A drive is unmounted for 1 s while its node opens the index. The node must survive, and the disk must return.

The node is restarted cleanly up to 20 times, because the bug needs a compaction that is due at the open.
strace gives each sync the 30 ms of a hard drive. --control does not unmount.
"""

import ctypes
import subprocess
import time

from harness.mounted_cluster import Cluster, run_scenario

MS_MOVE = 8192


def move_mount(source, destination):
    assert ctypes.CDLL(None).mount(bytes(source), bytes(destination), None, MS_MOVE, None) == 0


def start_with_slow_syncs(cluster):
    command = ["strace", "-D", "-f", "-qq", "--seccomp-bpf", "-o", "/dev/null", "-e", "trace=fsync,fdatasync"]
    command += ["-e", "inject=fsync,fdatasync:delay_enter=30ms", cluster.binary, "server", "--runtime-max-procs=2"]
    command += ["--cluster", cluster.get_path(0, "cluster.toml"), "--node", cluster.get_name(0)]
    with (cluster.directory / "0.log").open("wb") as log:
        cluster.processes[0] = subprocess.Popen(command, stdout=log, stderr=log)


def run_restarts(is_control):
    with Cluster(node_count=4, disk_count=1, set_size=4, parity=1) as cluster:
        cluster.start_nodes(*cluster.nodes)
        cluster.wait_until_ready()
        cluster.create_bucket("data")
        drive_path, temporary_path = cluster.get_disks(0)[0], cluster.get_path(0, "unmounted")
        temporary_path.mkdir()
        for restart_number in range(1, 21):
            cluster.put_objects(1, "data", [f"key{number}" for number in range(20)])
            cluster.stop_nodes(0)
            manifests, deadline = set(drive_path.glob("shardwalk-index/MANIFEST-*")), time.monotonic() + 30
            start_with_slow_syncs(cluster)
            while set(drive_path.glob("shardwalk-index/MANIFEST-*")) <= manifests:
                assert time.monotonic() < deadline, "the open created no MANIFEST"
                time.sleep(0.001)
            if not is_control:
                move_mount(drive_path, temporary_path)
                time.sleep(1)
                move_mount(temporary_path, drive_path)
            log = (cluster.directory / "0.log").read_text()
            if "panic:" in log or cluster.processes[0].poll() is not None:
                print(f"{restart_number=}", log[max(log.find("panic:"), 0) :][:1500])
                return True
            cluster.wait_until_ready()
        return False


run_scenario(run_restarts)
