"""sync --delete takes one directory that has moved up for an overlap, if the mirror was seeded by cp -a and is an rclone mount.

It needs rclone and /dev/fuse. Both sides are mounts, or with --local-source only the destination. --control lets sync seed the mirror.
"""

import contextlib
import os
import pathlib
import subprocess
import sys
import time

from harness.sync_stores import IS_CONTROL, list_files, run_main, run_sync, wait_until, write_files


def mount_directory(backing_directory: pathlib.Path, stack: contextlib.ExitStack) -> pathlib.Path:
    mount_point = backing_directory.with_suffix(".mount")
    mount_point.mkdir()
    environment = {**os.environ, "HOME": str(backing_directory.parent)}
    subprocess.Popen(["rclone", "mount", "--vfs-cache-mode=writes", backing_directory, mount_point], env=environment, stderr=subprocess.DEVNULL)
    wait_until(mount_point.is_mount, 30)
    stack.callback(subprocess.run, ["umount", "--lazy", mount_point], check=True)
    return mount_point


def check_moved_directory(directory: pathlib.Path) -> tuple[bool, str]:
    source, destination = write_files(directory / "source", "incoming/run1/report", "incoming/pending", "a", "b", "c", "d"), directory / "mirror"
    if IS_CONTROL:
        assert run_sync(source, destination).returncode == 0
    else:
        subprocess.run(["cp", "-a", source, destination], check=True)
    with contextlib.ExitStack() as stack:
        destination = mount_directory(destination, stack)
        if "--local-source" not in sys.argv:
            source = mount_directory(source, stack)
        time.sleep(3)
        assert run_sync(source, destination, "--delete").returncode == 0
        (source / "incoming/run1").rename(source / "run1")
        time.sleep(3)
        results = [run_sync(source, destination, "--delete") for _ in range(2)]
        is_refused = any("appear to overlap" in result.stderr for result in results)
        assert is_refused or list_files(source) == list_files(destination)
        return is_refused, f"exit statuses {[result.returncode for result in results]}; the destination has {list_files(destination)}"


run_main(check_moved_directory)
