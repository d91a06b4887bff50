"""A replacement must not destroy the only copy of a file that was renamed and still grows, as after a log rotation.

In the control, the writer closes the renamed file before the second run.
"""

import os
import threading
import time

from harness.sync_runs import BUG, HELD, IS_CONTROL, Cluster, run_main, run_tool, send_checked


def append_records(descriptor: int, is_finished: threading.Event) -> None:
    while not is_finished.wait(0.002):
        os.write(descriptor, b"record\n")


def main() -> tuple[int, str]:
    with Cluster() as cluster:
        send_checked(cluster, "PUT", "/results")
        source = cluster.directory / "source"
        source.mkdir()
        content = os.urandom(32 << 20)
        (source / "run.log").write_bytes(content)
        assert run_tool(cluster, "sync", source, "s3://results").returncode == 0

        is_finished = threading.Event()
        descriptor = os.open(source / "run.log", os.O_WRONLY | os.O_APPEND)
        threading.Thread(target=append_records, args=(descriptor, is_finished), daemon=True).start()
        (source / "run.log").rename(source / "run.log.1")
        (source / "run.log").write_text("first record of the new log\n")
        time.sleep(0.5)
        if IS_CONTROL:
            is_finished.set()
            time.sleep(0.1)
        statuses = [run_tool(cluster, "sync", source, "s3://results").returncode for _ in range(2)]
        is_finished.set()
        names = [name for name in ("run.log", "run.log.1") if cluster.send_request("GET", f"/results/{name}").body.startswith(content)]
    if not names:
        return BUG, f"BUG: two runs exit with {statuses}; the destination had 32 MiB of the log, and now has it under no name"
    return HELD, f"held: the destination has the log as {names}"


run_main(main)
