"""A valid backup, of killed nodes that have lost two objects' shard files, has the same bytes as one of running nodes.

Its restore must serve the other objects, so no check of the files can refuse the backup of 3d. The command can only list what it lacks.
"""

import shutil
import signal
from pathlib import Path

from harness.backups import INDEX_DIRECTORY, LARGE_BODY, get_backup_path, has_all_objects, restore_nodes, start_with_objects
from harness.mounted_cluster import Cluster, run_scenario, wait_until


def read_files(directory):
    return {path.relative_to(directory): path.read_bytes() for path in directory.rglob("*") if path.is_file()}


def pause_and_copy(cluster, subdirectory, ignore):
    for process in cluster.processes.values():
        process.send_signal(signal.SIGSTOP)
    for process in cluster.processes.values():
        tasks = Path(f"/proc/{process.pid}/task")
        assert wait_until(
            lambda tasks=tasks: all("\nState:\tT" in path.read_text() for path in tasks.glob("*/status")),
            60,
        )
    for index in cluster.nodes:
        shutil.copytree(
            cluster.get_disks(index)[0] / subdirectory,
            get_backup_path(cluster, index) / subdirectory,
            ignore=ignore,
        )


def check_restore(_is_control):
    with Cluster(node_count=4, disk_count=1, set_size=4, parity=1) as cluster:
        start_with_objects(cluster)
        pause_and_copy(cluster, "", shutil.ignore_patterns(INDEX_DIRECTORY))
        for process in cluster.processes.values():
            process.send_signal(signal.SIGCONT)
        cluster.wait_until_ready()
        for key in ("late0", "late1"):
            response = cluster.send_request(0, "PUT", f"/data/{key}", body=LARGE_BODY)
            assert response.status == 200
        pause_and_copy(cluster, INDEX_DIRECTORY, None)

        # Until here this is a backup of running nodes. The same disks now give a valid one.
        cluster.stop_nodes(*cluster.nodes, signal_number=signal.SIGKILL)
        for index in cluster.nodes:
            disk, backup = cluster.get_disks(index)[0], get_backup_path(cluster, index)
            for path in list(disk.glob("shardwalk-shards/*/*")):
                if not (backup / path.relative_to(disk)).exists():
                    path.unlink()
            actual, expected = read_files(disk), read_files(backup)
            print(f"node {index}: {len(actual)} files, equal: {actual == expected}")
            assert actual == expected
        cluster.start_nodes(*cluster.nodes)
        restore_nodes(cluster, cluster.nodes)
        return not has_all_objects(cluster, 0)


run_scenario(check_restore)
