"""An overwrite of the same size is never missed. Here one write() call overwrites a file, and lasts over 2 s on a busy core.

The control writes the same bytes on the same busy core, in calls of 64 KiB."""

import hashlib
import os
import subprocess
import sys
import time

from harness.sync_runs import BUG, HELD, INCONCLUSIVE, IS_CONTROL, Cluster, run_main, run_tool, send_checked, wait_until

FILE_BYTES = 256 << 20
WRITER = """
import os, sys
path, core, file_bytes, call_bytes = sys.argv[1], *map(int, sys.argv[2:])
content, descriptor = memoryview(b"N" * file_bytes), os.open(path, os.O_WRONLY)
os.sched_setaffinity(0, {core})
os.sched_setscheduler(0, os.SCHED_IDLE, os.sched_param(0))
for offset in range(0, file_bytes, call_bytes):
    os.write(descriptor, content[offset : offset + call_bytes])
os.close(descriptor)
"""


def main():
    with Cluster() as cluster:
        send_checked(cluster, "PUT", "/results")
        source = cluster.directory / "source"
        source.mkdir()
        path = source / "matrix.bin"
        path.write_bytes(b"O" * FILE_BYTES)
        arguments = ["sync", source, "s3://results"]
        assert run_tool(cluster, *arguments).returncode == 0
        old_time, core = path.stat().st_mtime_ns, max(os.sched_getaffinity(0))
        load = subprocess.Popen(["taskset", "-c", str(core), "timeout", "--foreground", "60", sys.executable, "-c", "while True: pass"])
        writer = subprocess.Popen([sys.executable, "-c", WRITER, path, str(core), str(FILE_BYTES), str(64 << 10 if IS_CONTROL else FILE_BYTES)])
        wait_until(lambda: path.stat().st_mtime_ns != old_time)
        time.sleep(2.5)
        run_tool(cluster, *arguments)  # The file changes during this run, so it promises nothing.
        was_writing = writer.poll() is None
        load.terminate()
        assert writer.wait() == 0
        if not was_writing:
            return INCONCLUSIVE, "inconclusive: the write ended before the run did"
        time.sleep(3)
        statuses = [run_tool(cluster, *arguments).returncode, run_tool(cluster, *arguments, "--check").returncode]
        stored = send_checked(cluster, "GET", "/results/matrix.bin").body
        is_equal = hashlib.md5(stored).digest() == hashlib.md5(path.read_bytes()).digest()
    if statuses[0] == 0 and not is_equal:
        return BUG, f"BUG: sync and --check exit with {statuses} on an idle source, but the object has {stored.count(b'O')} old and {stored.count(b'N')} new bytes"
    assert is_equal, statuses
    return HELD, "held: the object equals the file"


run_main(main)
