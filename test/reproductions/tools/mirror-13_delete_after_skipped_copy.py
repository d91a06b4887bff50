"""--delete acts only if every copy has succeeded. A directory is renamed while a program appends to a file in it.

In the control, the program stops before the second run."""

import os
import threading
import time

from harness.sync_runs import BUG, HELD, IS_CONTROL, Cluster, run_main, run_tool, send_checked


def append_records(descriptor, is_finished):
    while not is_finished.wait(0.005):
        os.write(descriptor, b"record\n")


def main():
    with Cluster() as cluster:
        send_checked(cluster, "PUT", "/results")
        source = cluster.directory / "source"
        (source / "incoming").mkdir(parents=True)
        (source / "notes.txt").write_text("notes")
        (source / "incoming/reads.fastq").write_bytes(os.urandom(32 << 20))
        arguments = ["sync", source, "s3://results", "--delete"]
        assert run_tool(cluster, *arguments).returncode == 0
        is_finished = threading.Event()
        descriptor = os.open(source / "incoming/reads.fastq", os.O_WRONLY | os.O_APPEND)
        threading.Thread(target=append_records, args=(descriptor, is_finished), daemon=True).start()
        (source / "incoming").rename(source / "run-42")
        time.sleep(0.5)
        if IS_CONTROL:
            is_finished.set()
            time.sleep(0.1)
        statuses = [run_tool(cluster, *arguments).returncode for _ in range(2)]
        is_finished.set()
        names = [name for name in ("incoming", "run-42") if cluster.send_request("HEAD", f"/results/{name}/reads.fastq").status == 200]
    if not names:
        return BUG, f"BUG: two runs exit with {statuses}; the destination had 32 MiB of the file, and now has it under neither name"
    return HELD, f"held: the destination has the file under {names}"


run_main(main)
