"""Sides that overlap are refused, also through a bind mount. A subdirectory of the source is a mount of one of the destination.

The control has a copy of that subdirectory instead of the mount."""

import os
import pathlib
import shutil
import subprocess
import tempfile

from harness.sync_runs import BINARY, BUG, HELD, IS_CONTROL, run_main


def main():
    root = pathlib.Path(tempfile.mkdtemp())
    source, destination = root / "project", root / "archive"
    for directory in (source / "inputs", destination / "raw"):
        directory.mkdir(parents=True)
    (source / "notes.txt").write_text("notes")
    (destination / "raw/reads.bam").write_text("reads")
    if IS_CONTROL:
        shutil.copy(destination / "raw/reads.bam", source / "inputs")
    else:
        subprocess.run(["mount", "--bind", destination / "raw", source / "inputs"], check=True)
    statuses = [subprocess.run([BINARY, "sync", source, destination, "--delete"], timeout=60).returncode for _ in range(2)]
    is_in_source = os.path.exists(source / "inputs/reads.bam")
    copy_count = len(list(destination.rglob("reads.bam")))
    if not is_in_source:
        return BUG, f"BUG: two runs exit with {statuses}; the source has lost reads.bam, and the destination has {copy_count} copies"
    return HELD, f"held: the source keeps reads.bam; the runs exit with {statuses}"


run_main(main)
