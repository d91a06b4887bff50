"""The steps of a backup and a restore."""

import shutil
import signal

from harness.mounted_cluster import wait_until

LARGE_BODY = b"x" * (2 << 20)
BODIES = {f"key{number}": b"%d" % number for number in range(20)} | {"large": LARGE_BODY}
INDEX_DIRECTORY = "shardwalk-index"


def start_with_objects(cluster):
    cluster.start_nodes(*cluster.nodes)
    cluster.wait_until_ready()
    cluster.create_bucket("data")
    for key, body in BODIES.items():
        assert cluster.send_request(0, "PUT", f"/data/{key}", body=body).status == 200


def has_all_objects(cluster, index):
    return wait_until(
        lambda: all(cluster.send_request(index, "GET", f"/data/{key}")[:2] == (200, body) for key, body in BODIES.items()),
        60,
    )


def get_backup_path(cluster, index):
    return cluster.directory / f"backup{index}"


def back_up_nodes(cluster, indexes):
    for index in indexes:
        shutil.copytree(cluster.get_disks(index)[0], get_backup_path(cluster, index))


def back_up_running_nodes(cluster):
    """Copy the shards before some writes and the indexes after them, as a slow copy does. Return the keys of those writes."""

    def copy_disks(subdirectory, ignore):
        # The pause keeps files from disappearing during the copy.
        for process in cluster.processes.values():
            process.send_signal(signal.SIGSTOP)
        for index in cluster.storage_nodes:
            shutil.copytree(
                cluster.get_disks(index)[0] / subdirectory,
                get_backup_path(cluster, index) / subdirectory,
                ignore=ignore,
            )
        for process in cluster.processes.values():
            process.send_signal(signal.SIGCONT)
        cluster.wait_until_ready()

    copy_disks("", shutil.ignore_patterns(INDEX_DIRECTORY))
    late_keys = ["late0", "late1"]
    for key in late_keys:
        assert cluster.send_request(0, "PUT", f"/data/{key}", body=LARGE_BODY).status == 200
    copy_disks(INDEX_DIRECTORY, None)
    return late_keys


def empty_nodes(cluster, indexes):
    for index in indexes:
        for path in cluster.get_disks(index):
            cluster.replace_drive(path)


def restore_nodes(cluster, indexes):
    """Stop all nodes, empty those of indexes, restore the ones that have a backup, start all, and return the result of "restore --confirm"."""
    cluster.stop_nodes(*cluster.nodes)
    empty_nodes(cluster, indexes)
    for index in indexes:
        if get_backup_path(cluster, index).exists():
            shutil.copytree(
                get_backup_path(cluster, index),
                cluster.get_disks(index)[0],
                dirs_exist_ok=True,
            )
    cluster.start_nodes(*cluster.nodes)
    return cluster.run_command("restore", "--confirm")
