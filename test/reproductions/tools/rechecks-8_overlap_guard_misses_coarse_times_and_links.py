"""sync --delete still deletes its own source through mergerfs if the files have hard links, and through rclone mount if their
times are whole seconds, as after tar or a download.

It needs mergerfs, rclone and /dev/fuse. --control leaves the files with one link and their precise times.
"""

import os
import pathlib
import subprocess
import time

from harness.sync_stores import IS_CONTROL, list_files, run_main, run_sync, wait_until, write_files

SOURCE_NAMES = ["raw/reads.bam", "report.txt"]


def create_pool_sides(directory: pathlib.Path) -> tuple[pathlib.Path, pathlib.Path]:
    """The source is a directory of one branch, and the destination is the pool. mergerfs creates directories on the first branch."""
    (directory / "disk2/run").mkdir(parents=True)
    branches = f"{directory}/disk2:{directory}/disk1"
    command = ["mergerfs", "-o", "category.create=ff,minfreespace=1M", branches]
    subprocess.run([*command, directory / "mount"], check=True)
    return directory / "disk1/run", directory / "mount"


def create_cached_sides(directory: pathlib.Path) -> tuple[pathlib.Path, pathlib.Path]:
    """The source is a mount of a subdirectory of the destination."""
    command = ["rclone", "mount"]
    subprocess.Popen([*command, directory / "disk1/run", directory / "mount"], env={**os.environ, "HOME": str(directory)}, stderr=subprocess.DEVNULL)
    wait_until((directory / "mount").is_mount, 20)
    return directory / "mount", directory / "disk1"


def check_overlaps(parent: pathlib.Path) -> tuple[bool, str]:
    outcomes = {}
    for create_sides in (create_pool_sides, create_cached_sides):
        directory = parent / create_sides.__name__
        backing_directory = write_files(directory / "disk1/run", *SOURCE_NAMES)
        for index, name in enumerate([] if IS_CONTROL else SOURCE_NAMES):
            if create_sides is create_pool_sides:
                (directory / f"link-{index}").hardlink_to(backing_directory / name)
            else:
                os.utime(backing_directory / name, (1_700_000_000, 1_700_000_000))
        (directory / "mount").mkdir()
        source, destination = create_sides(directory)
        try:
            time.sleep(3)
            status = run_sync(source, destination, "--delete", "--exclude", "raw/*").returncode
        finally:
            subprocess.run(["umount", "--lazy", directory / "mount"], check=True)
        outcomes[create_sides.__name__] = (status, list_files(backing_directory), len(list(directory.rglob("reads.bam"))))
    return any(names != SOURCE_NAMES for _, names, _ in outcomes.values()), f"(status, source files, files named reads.bam): {outcomes}"


run_main(check_overlaps)
