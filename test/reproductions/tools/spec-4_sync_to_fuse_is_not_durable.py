"""A power loss after a successful sync to a FUSE mount leaves empty files, because syncfs does not reach a FUSE daemon.

It needs root, a private mount namespace, and mergerfs or bindfs (Debian packages). --bindfs prefers the latter, and --ext4 replaces XFS.
--control writes to the underlying file system.
"""

import fcntl
import os
import pathlib
import shutil
import struct
import subprocess
import sys
import tempfile
import time

from harness.other_stores import IS_CONTROL, create_environment, exit_with_verdict, run_shardwalk

FS_IOC_SHUTDOWN, SHUTDOWN_WITHOUT_LOG_FLUSH = 0x8004587D, 2
FILE_COUNT, FILE_BYTES = 20, 100_000


def run_program(*arguments):
    subprocess.run(list(map(str, arguments)), check=True, stdout=subprocess.DEVNULL)


def write_files(directory, prefix):
    contents = {f"{prefix}-{index:02}": os.urandom(FILE_BYTES) for index in range(FILE_COUNT)}
    for name, content in contents.items():
        (directory / name).write_bytes(content)
    return contents


def start_fuse_daemon(drive, mount_point):
    uses_bindfs = "--bindfs" in sys.argv or not shutil.which("mergerfs")
    process = subprocess.Popen(["bindfs", "-f", drive, mount_point] if uses_bindfs else ["mergerfs", "-f", "-o", "minfreespace=1M", drive, mount_point])
    deadline = time.monotonic() + 20
    while not mount_point.is_mount():
        assert process.poll() is None and time.monotonic() < deadline, "the FUSE daemon has not mounted"
        time.sleep(0.1)
    return process


def check_durability():
    root = pathlib.Path(tempfile.mkdtemp())
    image, drive, pool, source = root / "image", root / "drive", root / "pool", root / "source"
    for directory in (drive, pool, source):
        directory.mkdir()
    run_program("truncate", "--size=400M", image)
    run_program("mkfs.ext4" if "--ext4" in sys.argv else "mkfs.xfs", "-q", image)
    run_program("mount", "-o", "loop", image, drive)
    daemon, environment = start_fuse_daemon(drive, pool), create_environment()
    destination = (drive if IS_CONTROL else pool) / "backup"

    write_files(source, "replaced")
    assert run_shardwalk(environment, "sync", source, destination).returncode == 0
    run_program("sync", "--file-system", drive)  # The first backup is durable.
    expected_contents = write_files(source, "replaced") | write_files(source, "new")
    assert run_shardwalk(environment, "sync", source, destination).returncode == 0

    descriptor = os.open(drive, os.O_RDONLY)
    fcntl.ioctl(descriptor, FS_IOC_SHUTDOWN, struct.pack("I", SHUTDOWN_WITHOUT_LOG_FLUSH))
    os.close(descriptor)
    run_program("umount", pool)
    daemon.wait(20)
    run_program("umount", drive)
    run_program("mount", "-o", "loop", image, drive)
    actual_contents = {path.name: path.read_bytes() for path in (drive / "backup").iterdir() if path.is_file()}
    run_program("umount", drive)
    wrong_names = [name for name, content in expected_contents.items() if actual_contents.get(name) != content]
    empty_names = [name for name in wrong_names if actual_contents.get(name) == b""]
    replaced_count = sum(name.startswith("replaced") for name in empty_names)
    return bool(wrong_names), (
        f"after exit status 0 and a power loss, {len(wrong_names)} of {len(expected_contents)} files are wrong; "
        f"{len(empty_names)} are empty, of which {replaced_count} had a durable earlier copy"
    )


exit_with_verdict(check_durability)
