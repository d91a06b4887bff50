"""After a rename that changes only letter case, sync --delete leaves neither name on a case-insensitive FUSE mount.

It needs rclone, fusermount3 and /dev/fuse. --control renames to an unrelated name.
"""

import os
import subprocess
import time

from harness.sync_stores import IS_CONTROL, list_files, run_main, run_sync, wait_until, write_files


def check_case_rename(directory):
    source, backing_directory, mount_point = write_files(directory / "source", "note"), directory / "backing", directory / "mount"
    backing_directory.mkdir()
    mount_point.mkdir()
    command = ["rclone", "mount", backing_directory, mount_point, "--vfs-case-insensitive", "--vfs-cache-mode=writes", "--cache-dir", directory / "cache"]
    process = subprocess.Popen(command, env={**os.environ, "HOME": str(directory)}, stderr=subprocess.DEVNULL)
    try:
        wait_until(mount_point.is_mount, 20)
        destination = mount_point / "mirror"
        assert run_sync(source, destination).returncode == 0 and list_files(destination) == ["note"]
        (source / "note").rename(source / ("memo" if IS_CONTROL else "Note"))
        time.sleep(3)
        result = run_sync(source, destination, "--delete")
        time.sleep(2)  # The kernel caches FUSE lookups for 1 s.
        names = list_files(destination)
        return not names, f"the destination has the files {names}, after exit status {result.returncode}"
    finally:
        process.terminate()
        process.wait()


run_main(check_case_rename)
