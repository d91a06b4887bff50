"""A disk whose index is damaged must keep its shards (I18), also if a move has created that disk.

Two of the four disks of a 3+1 set are moved to added nodes. Both then lose their MANIFEST, and no shard is damaged.
The dry run of recover reports no lost object, and recover --confirm must lose none.
strace delays one directory sync of each disk, so that the race is certain. --sync-delay-ms N sets that delay; 0 omits strace.
--control damages two disks that were never moved, with the same delay.
"""

import json
import signal
import subprocess
import sys

from harness.growth_cluster import BINARY, Cluster, exit_with_result, print_log, wait_until

KEYS = [f"key{index:05}" for index in range(200)]
REPEAT_COUNT = 12_800  # Objects of 100 KiB have 3 data shards, in the payload log.
SYNC_DELAY_MS = int(sys.argv[sys.argv.index("--sync-delay-ms") + 1]) if "--sync-delay-ms" in sys.argv else 1700


def start_with_slow_syncs(cluster, index, disk_directories):
    """Start a node. Only the sync of the directory of its discarded index is delayed."""
    command = [BINARY, "server", "--cluster", cluster.node_files[index], "--node", cluster.names[index], "--runtime-max-procs=2"]
    if SYNC_DELAY_MS:
        paths = [f"--trace-path={directory / 'shardwalk-index-corrupt'}" for directory in disk_directories]
        options = [
            "-D",
            "-f",
            "-qq",
            "--seccomp-bpf",
            "-o",
            "/dev/null",
            "-e",
            "trace=fsync",
            "-e",
            f"inject=fsync:delay_enter={SYNC_DELAY_MS}ms",
        ]
        command = ["strace", *options, *paths, *command]
    with cluster.get_log_path(index).open("ab") as log:
        cluster.processes[index] = subprocess.Popen(command, stdout=log, stderr=log)


def run_recover(cluster, set_id, *flags):
    """Return the number of lost objects. The command is refused until the faulted disks answer."""
    results = []

    def try_recover():
        results.append(cluster.run_command("recover", "--set", str(set_id), "--json", *flags))
        return results[-1][0] == 0

    assert wait_until(try_recover, 60, 1), results[-1]
    return len(json.loads(results[-1][1])["lost"] or [])


def run_test():
    with Cluster(node_count=4, disks_per_node=1, set_size=4, parity=1) as cluster:
        cluster.start_service()
        damaged_nodes = [2, 3]
        if "--control" not in sys.argv:
            damaged_nodes = cluster.append_nodes(2, 1)
            for arguments in [("add", cluster.join_names(damaged_nodes)), ("remove", "node2,node3"), ("wait",)]:
                status, output = cluster.run_command("cluster", *arguments)
                assert status == 0, output
        assert cluster.wait_until_ready()
        print_log(cluster.describe_table(0))
        cluster.put_objects(0, KEYS, REPEAT_COUNT)
        assert cluster.run_command("status", "--check", "--wait", "30s")[0] == 0

        cluster.kill_nodes(*damaged_nodes, signal_number=signal.SIGTERM)
        for index in damaged_nodes:
            drive = cluster.get_drive_path(index, 0)
            disk_directories = list(drive.glob("shardwalk-set-*")) or [drive]
            for directory in disk_directories:
                for manifest in directory.glob("shardwalk-index/MANIFEST-*"):
                    manifest.unlink()
            start_with_slow_syncs(cluster, index, disk_directories)

        set_ids = [item["id"] for item in cluster.get_table(0)["sets"]]
        predicted_count = sum(run_recover(cluster, set_id) for set_id in set_ids)
        print_log(f"lost objects in the dry run: {predicted_count}")
        assert predicted_count == 0
        lost_count = sum(run_recover(cluster, set_id, "--confirm") for set_id in set_ids)
        print_log(f"lost objects in the report of --confirm: {lost_count}")
        assert cluster.wait_until_ready(timeout_seconds=90)
        statuses = cluster.count_get_statuses(0, KEYS, REPEAT_COUNT)
        print_log(f"GET statuses: {statuses}")
        return int(statuses != {200: len(KEYS)})


exit_with_result(run_test)
