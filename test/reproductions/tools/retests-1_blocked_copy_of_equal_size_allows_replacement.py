"""sync --delete replaces the only copy of a moved file whose copy is blocked, if the new file has the same size.

This is rechecks-5 with two reports of 16 bytes. --control gives the new report another size.
"""

import pathlib
import time

from harness.sync_stores import IS_CONTROL, list_files, run_main, run_sync, write_files

MOVED_CONTENT, NEW_CONTENT = "report of Monday", "report of Wednesday" if IS_CONTROL else "report of Friday"


def check_moved_file(directory: pathlib.Path) -> tuple[bool, str]:
    source, destination = write_files(directory / "source", "archive"), directory / "mirror"
    (source / "report").write_text(MOVED_CONTENT)
    assert run_sync(source, destination).returncode == 0
    (source / "archive").unlink()
    (source / "archive").mkdir()
    (source / "report").rename(source / "archive/report")
    (source / "report").write_text(NEW_CONTENT)
    (source / "latest").symlink_to("report")
    time.sleep(3)
    statuses = [run_sync(source, destination, "--delete").returncode for _ in range(2)]
    names = [name for name in list_files(destination) if (destination / name).read_text() == MOVED_CONTENT]
    return not names, f"after the exit statuses {statuses}, the destination has the moved content under {names}"


run_main(check_moved_file)
