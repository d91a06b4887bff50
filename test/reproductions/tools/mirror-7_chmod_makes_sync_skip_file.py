"""After exit 0, every file that did not change is in the destination. A periodic `chmod` sets the mode that the file already has.

The control runs no chmod."""

import os
import subprocess
import time

from harness.sync_runs import BUG, HELD, IS_CONTROL, Cluster, run_main, send_checked, start_tool


def main():
    with Cluster() as cluster:
        send_checked(cluster, "PUT", "/results")
        source = cluster.directory / "source"
        source.mkdir()
        path, content = source / "reads.bam", os.urandom(64 << 20)
        path.write_bytes(content)
        path.chmod(0o644)
        time.sleep(3)
        process = start_tool(cluster, "sync", source, "s3://results", "--bandwidth-limit", "16MB", stderr=subprocess.PIPE)
        deadline = time.monotonic() + 90
        while process.poll() is None:
            assert time.monotonic() < deadline
            time.sleep(2)
            if not IS_CONTROL:
                subprocess.run(["chmod", "-R", "g+r", source], check=True)
        print(process.stderr.read())
        stored = cluster.send_request("GET", "/results/reads.bam")
    if process.returncode == 0 and stored.body != content:
        return BUG, f"BUG: exit 0, but the GET of the unchanged file gives {stored.status}"
    return HELD, f"held: exit {process.returncode}, and the GET gives {stored.status}"


run_main(main)
