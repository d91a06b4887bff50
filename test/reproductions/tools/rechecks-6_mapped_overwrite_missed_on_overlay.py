"""sync misses an overwrite through a memory mapping if the source is an overlay whose upper directory is on tmpfs.

--control keeps the upper directory on the file system of TMPDIR, which must not be tmpfs.
"""

import mmap
import pathlib
import subprocess
import time

from harness.sync_stores import IS_CONTROL, run_main, run_sync


def check_mapped_overwrite(directory: pathlib.Path) -> tuple[bool, str]:
    layers, source, destination = directory / "layers", directory / "source", directory / "backup"
    layers.mkdir()
    if not IS_CONTROL:
        subprocess.run(["mount", "-t", "tmpfs", "tmpfs", layers], check=True)
    for path in (source, layers / "lower", layers / "upper", layers / "work"):
        path.mkdir()
    options = f"lowerdir={layers}/lower,upperdir={layers}/upper,workdir={layers}/work"
    subprocess.run(["mount", "-t", "overlay", "overlay", "-o", options, source], check=True)
    try:
        (source / "table").write_bytes(b"0")
        with (source / "table").open("r+b") as file, mmap.mmap(file.fileno(), 0) as mapping:
            mapping[:] = b"1"
            time.sleep(3)
            assert run_sync(source, destination).returncode == 0
            mapping[:] = b"2"
            mapping.flush()
        time.sleep(3)
        assert run_sync(source, destination).returncode == 0
        copied = (destination / "table").read_bytes()
        return copied != (source / "table").read_bytes(), f"the source has b'2', and the backup {copied!r} after status 0"
    finally:
        subprocess.run(["umount", source, *([] if IS_CONTROL else [layers])], check=True)


run_main(check_mapped_overwrite)
