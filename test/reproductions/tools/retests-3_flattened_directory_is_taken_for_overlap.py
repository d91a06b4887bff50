"""sync --delete takes two directories that have moved up for an overlap, in every run, in a mirror that only sync has written.

It needs rclone and /dev/fuse. The files have times in whole seconds, as after tar. --control syncs from the backing directory, without FUSE.
"""

import os
import pathlib
import subprocess
import time

from harness.sync_stores import IS_CONTROL, list_files, run_main, run_sync, wait_until, write_files

RUN_NAMES = ["run1", "run2"]


def check_moved_directories(directory: pathlib.Path) -> tuple[bool, str]:
    backing_directory = write_files(directory / "backing", *(f"incoming/{name}/report" for name in RUN_NAMES))
    for name in list_files(backing_directory):
        os.utime(backing_directory / name, (1_700_000_000, 1_700_000_000))
    mount_point, destination = directory / "mount", directory / "mirror"
    mount_point.mkdir()
    subprocess.Popen(["rclone", "mount", backing_directory, mount_point], env={**os.environ, "HOME": str(directory)}, stderr=subprocess.DEVNULL)
    wait_until(mount_point.is_mount, 30)
    source = backing_directory if IS_CONTROL else mount_point
    try:
        assert run_sync(source, destination, "--delete").returncode == 0
        for name in RUN_NAMES:
            (source / "incoming" / name).rename(source / name)
        time.sleep(3)
        statuses = [run_sync(source, destination, "--delete").returncode for _ in range(2)]
        return any(statuses), f"exit statuses {statuses}; the destination has {list_files(destination)}"
    finally:
        subprocess.run(["umount", "--lazy", mount_point], check=True)


run_main(check_moved_directories)
