"""A rotation between the listing and the comparison of a file must not destroy the destination's only copy of it.

The first run copies `latest` directly after its write, so the second run compares it again. The control waits 4 s before the first run.
"""

import os
import time

from harness.sync_runs import BUG, HELD, IS_CONTROL, Cluster, run_main, run_tool, send_checked, start_tool, wait_until

CONTENT = b"first report"


def main() -> tuple[int, str]:
    with Cluster() as cluster:
        send_checked(cluster, "PUT", "/results")
        source = cluster.directory / "source"
        source.mkdir()
        (source / "latest").write_bytes(CONTENT)
        time.sleep(4 if IS_CONTROL else 0)
        assert run_tool(cluster, "sync", source, "s3://results").returncode == 0
        (source / "a-first").write_bytes(b"a")
        (source / "b-large").write_bytes(os.urandom(4 << 20))
        time.sleep(3)
        process = start_tool(cluster, "sync", source, "s3://results", "--delete", "--concurrency", "1", "--bandwidth-limit", "1MB")
        wait_until(lambda: cluster.send_request("HEAD", "/results/a-first").status == 200)  # The listing has ended.
        (source / "latest").rename(source / "report.1")
        (source / "latest").write_bytes(b"the second report")
        status = process.wait(60)
        names = [name for name in ("latest", "report.1") if cluster.send_request("GET", f"/results/{name}").body == CONTENT]
    if not names:
        return BUG, f"BUG: exit {status}; the destination had the renamed file before the run, and now has it under no name"
    return HELD, f"held: the destination has it as {names}"


run_main(main)
