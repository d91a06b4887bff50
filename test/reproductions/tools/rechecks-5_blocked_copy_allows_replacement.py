"""sync --delete replaces the only copy of a moved file although the copy under its new name is blocked, and then fails.

`report` moves to `archive/report`, where `archive` was a file, and a new `report` is written. A symbolic link in the
source fails the run, so nothing is deleted. --control omits --delete, with which the replacement is refused.
"""

import pathlib
import time

from harness.sync_stores import IS_CONTROL, list_files, run_main, run_sync, write_files

MOVED_CONTENT = "the first report"


def check_moved_file(directory: pathlib.Path) -> tuple[bool, str]:
    source, destination = write_files(directory / "source", "archive"), directory / "mirror"
    (source / "report").write_text(MOVED_CONTENT)
    assert run_sync(source, destination).returncode == 0
    (source / "archive").unlink()
    (source / "archive").mkdir()
    (source / "report").rename(source / "archive/report")
    (source / "report").write_text("the second report")
    (source / "latest").symlink_to("report")
    time.sleep(3)
    statuses = [run_sync(source, destination, *([] if IS_CONTROL else ["--delete"])).returncode for _ in range(2)]
    names = [name for name in list_files(destination) if (destination / name).read_text() == MOVED_CONTENT]
    return not names, f"after the exit statuses {statuses}, the destination has the moved content under {names}"


run_main(check_moved_file)
