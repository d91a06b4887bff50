"""sync --delete deletes files of its source if that is a directory of a mergerfs pool, and the destination is one of its branches.

It needs mergerfs and /dev/fuse. The source's files are spread over two branches. --control puts them all on the destination's branch.
"""

import os
import pathlib
import subprocess
import time

from harness.sync_stores import IS_CONTROL, list_files, run_main, run_sync, write_files


def check_overlap(directory: pathlib.Path) -> tuple[bool, str]:
    destination, mount_point = directory / "disk1", directory / "mount"
    write_files(destination / "run", "reads.bam", "report.txt")
    write_files(directory / ("disk1" if IS_CONTROL else "disk2") / "run", "notes.txt", "qc.json")
    (directory / "disk2/run").mkdir(parents=True, exist_ok=True)
    os.utime(directory / "disk2/run", (1_700_000_000, 1_700_000_000))  # The branches were last written at different times.
    mount_point.mkdir()
    subprocess.run(["mergerfs", "-o", "category.create=ff,minfreespace=1M", f"{directory}/disk2:{destination}", mount_point], check=True)
    try:
        time.sleep(3)
        expected_names = list_files(mount_point / "run")
        status = run_sync(mount_point / "run", destination, "--delete").returncode
        time.sleep(3)
        second_status = run_sync(mount_point / "run", destination, "--delete").returncode
        names = list_files(mount_point / "run")
    finally:
        subprocess.run(["umount", "--lazy", mount_point], check=True)
    copy_count = len(list(directory.rglob("reads.bam")))
    return names != expected_names, f"exit statuses {[status, second_status]}; the source has {names} of {expected_names}; {copy_count} files named reads.bam remain"


run_main(check_overlap)
