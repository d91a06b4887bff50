"""On exFAT through FUSE, sync --delete from work/data to Work misses the overlap and deletes its own source.

It needs root, a loop device, and the Debian packages exfat-fuse and exfatprogs. --control spells the destination "work".
"""

import subprocess
import time

from harness.sync_stores import IS_CONTROL, list_files, run_main, run_sync, write_files


def check_overlap(directory):
    image, mount_point = directory / "image", directory / "mount"
    mount_point.mkdir()
    subprocess.run(["truncate", "--size=16M", image], check=True)
    subprocess.run(["mkfs.exfat", image], check=True, stdout=subprocess.DEVNULL)
    subprocess.run(["mount", "-t", "exfat-fuse", "-o", "loop", image, mount_point], check=True, stdout=subprocess.DEVNULL)
    try:
        parent = write_files(mount_point / "work", "data/a", "other")
        result = run_sync(parent / "data", mount_point / ("work" if IS_CONTROL else "Work"), "--delete")
        time.sleep(2)  # The kernel caches FUSE lookups for 1 s.
        names = list_files(parent)
        return not {"data/a", "other"} <= set(names), f"expected the files data/a and other, got {names}, after exit status {result.returncode}"
    finally:
        subprocess.run(["umount", mount_point], check=False)


run_main(check_overlap)
