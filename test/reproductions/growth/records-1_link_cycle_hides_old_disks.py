"""A drive replacement during a handoff creates a cycle of shard links, after which no repair finds the old disks' intact shards.

Keys of a versioned bucket are deleted and restored after the switch of a move. The drive of disk 0 of the moved set is then replaced
and heals. The unverified shard files of the added nodes are corrupt. --control replaces the drive of disk 3 instead.
--one-object corrupts only one object, whose head was rebuilt before its entry.
"""

import collections
import concurrent.futures
import contextlib
import json
import os
import pathlib
import signal
import sys
import time

from harness.growth_cluster import Cluster, exit_with_result, print_log, wait_until

IS_CONTROL, CORRUPTS_ONE_OBJECT = "--control" in sys.argv, "--one-object" in sys.argv
CONTENTS = {f"/data/key{number}": os.urandom(600_000) for number in range(40)}
VERSIONING = b"<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>"
MOVE_TIMEOUT_SECONDS = 75


def get_status(cluster: Cluster) -> dict:
    response = cluster.send_request(1, "GET", "/-/admin/status")
    return json.loads(response.body) if response.status == 200 else {}


def get_move_summary(cluster: Cluster) -> str:
    return (get_status(cluster).get("move") or {}).get("summary", "")


def delete_and_restore_keys(cluster: Cluster) -> None:
    for path in CONTENTS:
        response = cluster.send_request(1, "DELETE", path)
        assert response.status == 204, response
        response = cluster.send_request(1, "DELETE", path, {"versionId": response.headers["x-amz-version-id"]})
        assert response.status == 204, response


def replace_drive(cluster: Cluster, node_index: int) -> list[str]:
    """Return the names of the heads' shard files that the rebuild has written before it linked their entries' files."""
    cluster.kill_nodes(node_index)
    cluster.empty_drive(node_index, 0)
    cluster.start_nodes(node_index)
    first_paths = {}
    with concurrent.futures.ThreadPoolExecutor(1) as executor:
        readiness = executor.submit(cluster.wait_until_ready)
        while not readiness.done():
            with contextlib.suppress(FileNotFoundError):
                directories = list(cluster.get_drive_path(node_index, 0).rglob("shardwalk-shards"))
                for path in (path for directory in directories for path in directory.glob("*/*")):
                    if (status := path.stat()).st_nlink == 1:
                        first_paths.setdefault(status.st_ino, path)
        assert readiness.result()
    names_by_inode = collections.defaultdict(list)
    for path in list_shard_files(cluster, node_index):
        names_by_inode[path.stat().st_ino].append(path.name)
    # A name starts with the time of its write, and the head is the later twin.
    return [path.name for inode, path in first_paths.items() if len(names_by_inode[inode]) == 2 and path.name == max(names_by_inode[inode])]


def list_shard_files(cluster: Cluster, node_index: int) -> list[pathlib.Path]:
    paths = cluster.get_drive_path(node_index, 0).rglob("shardwalk-shards/*/*")
    return [path for path in paths if path.is_file() and path.stat().st_size > 100_000]


def corrupt_shard_files(cluster: Cluster, node_index: int, file_name: str | None) -> None:
    """Corrupt the file with file_name, or all files if it is None."""
    for path in list_shard_files(cluster, node_index):
        if file_name in (None, path.name):
            with path.open("r+b") as file:
                file.seek(1000)
                file.write(b"\0" * 64)


def count_read_results(cluster: Cluster) -> collections.Counter:
    responses = {path: cluster.send_request(1, "GET", path, timeout_seconds=10) for path in CONTENTS}
    return collections.Counter("intact" if response.body == CONTENTS[path] else response.status for path, response in responses.items())


def measure_cpu_cores(cluster: Cluster) -> float:
    def read_cpu_seconds() -> float:
        fields = [pathlib.Path(f"/proc/{process.pid}/stat").read_text().split() for process in cluster.processes.values()]
        return sum(int(values[13]) + int(values[14]) for values in fields) / os.sysconf("SC_CLK_TCK")

    start_seconds = read_cpu_seconds()
    time.sleep(5)
    return (read_cpu_seconds() - start_seconds) / 5


def run_test() -> int:
    with Cluster(4, 1, 4, 1, server_flags=["--maintenance-scrub-bytes-per-second=16KiB"]) as cluster:
        cluster.start_service()
        assert cluster.send_request(0, "PUT", "/data", {"versioning": ""}, body=VERSIONING).status == 200
        assert all(cluster.send_request(0, "PUT", path, body=content).status == 200 for path, content in CONTENTS.items())
        added_indexes = cluster.append_nodes(4, 1)
        assert cluster.run_command("cluster", "add")[0] == 0
        assert wait_until(lambda: "have verified" in get_move_summary(cluster), 90, 0.5)
        assert cluster.wait_until_ready()
        print_log(cluster.describe_table(1))
        delete_and_restore_keys(cluster)
        moved_set = next(item for item in cluster.get_table(1)["sets"] if item["disks"][0]["node"] in added_indexes)
        replaced_index = moved_set["disks"][3 if IS_CONTROL else 0]["node"]
        head_names = replace_drive(cluster, replaced_index)
        print_log(f"{len(head_names)} heads were rebuilt before their entries")
        assert count_read_results(cluster) == {"intact": len(CONTENTS)}
        assert cluster.get_table(1).get("handoffs"), "the handoff has ended before the corruption"
        print_log("replaced and healed:", get_move_summary(cluster))
        cluster.kill_nodes(*list(cluster.processes), signal_number=signal.SIGTERM)
        assert head_names or not CORRUPTS_ONE_OBJECT, "the race of the rebuild has created no cycle"
        file_name = head_names[0] if CORRUPTS_ONE_OBJECT else None
        for node_index in added_indexes:
            corrupt_shard_files(cluster, node_index, file_name)
        cluster.server_flags = []
        cluster.start_nodes(*range(len(cluster.names)))
        is_finished = cluster.run_command("cluster", "wait", timeout_seconds=MOVE_TIMEOUT_SECONDS)[0] == 0
        time.sleep(3)
        results = count_read_results(cluster)
        print_log(f"is_finished={is_finished} reads={dict(results)} move={get_move_summary(cluster)!r}")
        if results != {"intact": len(CONTENTS)}:
            print_log(f"idle CPU use of the nodes: {measure_cpu_cores(cluster):.2f} cores")
            print_log("recover:", cluster.run_command("recover", "--set", str(moved_set["id"]), timeout_seconds=40))
            return 1
        return 0 if is_finished else 2


exit_with_result(run_test)
