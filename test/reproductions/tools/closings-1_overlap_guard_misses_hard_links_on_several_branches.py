"""sync --delete deletes hard-linked files of its source, a directory of a mergerfs pool, if the destination is one of the branches.

It needs mergerfs and /dev/fuse. Each source file on the destination's branch has a second name. --control makes those copies instead.
"""

import os
import pathlib
import shutil
import subprocess
import time

from harness.sync_stores import IS_CONTROL, list_files, run_main, run_sync, write_files


def check_overlap(directory: pathlib.Path) -> tuple[bool, str]:
    destination, mount_point = directory / "disk1", directory / "mount"
    write_files(destination / "run", "reads.bam")
    (shutil.copy if IS_CONTROL else os.link)(destination / "run/reads.bam", destination / "run/latest.bam")
    write_files(directory / "disk2/run", "notes.txt", "qc.json")
    os.utime(directory / "disk2/run", (1_700_000_000, 1_700_000_000))  # The branches were last written at different times.
    mount_point.mkdir()
    subprocess.run(["mergerfs", "-o", "category.create=ff,minfreespace=1M", f"{directory}/disk2:{destination}", mount_point], check=True)
    try:
        expected_names, statuses = list_files(mount_point / "run"), []
        for _ in range(2):
            time.sleep(3)
            statuses.append(run_sync(mount_point / "run", destination, "--delete").returncode)
        names = list_files(mount_point / "run")
    finally:
        subprocess.run(["umount", "--lazy", mount_point], check=True)
    copy_count = len(list(directory.rglob("*.bam")))
    return names != expected_names, f"exit statuses {statuses}; the source has {names} of {expected_names}; {copy_count} BAM files remain"


run_main(check_overlap)
