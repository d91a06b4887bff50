"""sync --delete takes a directory that has moved up for an overlap, in every run, if cp -a has seeded the mirror of a FUSE source.

It needs bindfs and /dev/fuse. --control seeds the mirror with sync.
"""

import pathlib
import subprocess
import time

from harness.sync_stores import IS_CONTROL, list_files, run_main, run_sync, write_files


def check_moved_directory(directory: pathlib.Path) -> tuple[bool, str]:
    backing_directory, source, destination = write_files(directory / "backing", "incoming/run/report"), directory / "mount", directory / "mirror"
    source.mkdir()
    subprocess.run(["bindfs", backing_directory, source], check=True)
    try:
        if not IS_CONTROL:
            subprocess.run(["cp", "-a", source, destination], check=True)
        assert run_sync(source, destination, "--delete").returncode == 0
        (source / "incoming/run").rename(source / "run")
        time.sleep(3)
        statuses = [run_sync(source, destination, "--delete").returncode for _ in range(2)]
        return any(statuses), f"exit statuses {statuses}; the destination has {list_files(destination)}"
    finally:
        subprocess.run(["umount", "--lazy", source], check=True)


run_main(check_moved_directory)
