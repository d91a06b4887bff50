"""On exFAT, sync and --check miss an overwrite of the same size that keeps the modification time, as by cp -p.

It needs exfat-fuse, a loop device and /dev/fuse. --control keeps the source on the file system of TMPDIR.
"""

import os
import pathlib
import subprocess
import time

from harness.sync_stores import IS_CONTROL, run_main, run_sync

MODIFIED_SECONDS = 1_700_000_000


def mount_exfat(mount_point: pathlib.Path) -> None:
    image_path = f"{mount_point}.img"
    subprocess.run(["truncate", "-s", "32M", image_path], check=True)
    subprocess.run(["mkfs.exfat", image_path], check=True, capture_output=True)
    device = subprocess.check_output(["losetup", "--find", "--show", image_path], text=True).strip()
    try:
        subprocess.run(["mount.exfat-fuse", device, mount_point], check=True, capture_output=True)
    finally:
        subprocess.run(["losetup", "--detach", device], check=True)


def check_overwrite(directory: pathlib.Path) -> tuple[bool, str]:
    source, destination, original = directory / "source", directory / "backup", directory / "original"
    source.mkdir()
    if not IS_CONTROL:
        mount_exfat(source)
    try:
        for content in ("version 1", "version 2"):
            original.write_text(content)
            os.utime(original, (MODIFIED_SECONDS, MODIFIED_SECONDS))
            subprocess.run(["cp", "--preserve=timestamps", original, source / "calls.vcf"], check=True)
            time.sleep(3)
            assert run_sync(source, destination).returncode == 0
        check_status, copied = run_sync(source, destination, "--check").returncode, (destination / "calls.vcf").read_text()
        return copied != (source / "calls.vcf").read_text(), f"the backup has {copied!r} after status 0, and --check gives {check_status}"
    finally:
        if not IS_CONTROL:
            subprocess.run(["umount", "--lazy", source], check=True)


run_main(check_overwrite)
