"""One rotation during a directory's listing must not destroy the destination's only copy of the renamed file.

The listing has passed archive/ and not reached z/ when z/latest becomes archive/1. The control does not write z/latest again.
"""

import contextlib
import os
import pathlib
import signal
import time

from harness.sync_runs import BUG, HELD, IS_CONTROL, Cluster, run_main, run_tool, send_checked, start_tool

CONTENT = b"first report"


def has_open_directory(pid: int, path_fragment: str) -> bool:
    for descriptor in pathlib.Path(f"/proc/{pid}/fd").iterdir():
        with contextlib.suppress(FileNotFoundError):
            if path_fragment in os.readlink(descriptor):
                return True
    return False


def main() -> tuple[int, str]:
    with Cluster() as cluster:
        send_checked(cluster, "PUT", "/results")
        source = cluster.directory / "source"
        for name in ("archive", "z", *(f"middle/{index}" for index in range(300))):
            (source / name).mkdir(parents=True)
            for index in range(100):  # These excluded files only lengthen the listing.
                (source / name / f"{index}.pad").touch()
        (source / "z/latest").write_bytes(CONTENT)
        time.sleep(3)
        arguments = ["sync", source, "s3://results", "--delete", "--exclude", "*.pad"]
        assert run_tool(cluster, *arguments).returncode == 0
        process = start_tool(cluster, *arguments)
        while not has_open_directory(process.pid, "/middle/"):
            assert process.poll() is None, "the listing ended before it was observed"
        process.send_signal(signal.SIGSTOP)
        (source / "z/latest").rename(source / "archive/1")
        if not IS_CONTROL:
            (source / "z/latest").write_bytes(b"the second report")
        process.send_signal(signal.SIGCONT)
        status = process.wait(60)
        names = [name for name in ("z/latest", "archive/1") if cluster.send_request("GET", f"/results/{name}").body == CONTENT]
    if not names:
        return BUG, f"BUG: exit {status}; the destination had the renamed file before the run, and now has it under no name"
    return HELD, f"held: the destination has it as {names}"


run_main(main)
