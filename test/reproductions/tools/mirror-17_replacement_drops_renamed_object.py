"""An object that is renamed during a run stays in the destination. Its former name has been written again, as in a rotation.

Before the run, `latest` becomes old/1 and gets new content. During it, old/1 becomes old/2. The control does not write `latest` again."""

import os
import time

from harness.sync_runs import BUG, HELD, IS_CONTROL, Cluster, run_main, run_tool, send_checked, start_tool, wait_until

CONTENT = b"first report"


def main():
    with Cluster() as cluster:
        send_checked(cluster, "PUT", "/results")
        send_checked(cluster, "PUT", "/results/latest", body=CONTENT)
        mirror = cluster.directory / "mirror"
        assert run_tool(cluster, "sync", "s3://results", mirror).returncode == 0
        send_checked(cluster, "PUT", "/results/old/1", body=CONTENT)
        send_checked(cluster, "DELETE" if IS_CONTROL else "PUT", "/results/latest", body=b"" if IS_CONTROL else b"second report")
        send_checked(cluster, "PUT", "/results/a-first")
        send_checked(cluster, "PUT", "/results/b-large", body=os.urandom(6 << 20))
        time.sleep(2)
        process = start_tool(cluster, "sync", "s3://results", mirror, "--delete", "--concurrency", "1", "--bandwidth-limit", "1MB")
        wait_until((mirror / "a-first").exists)  # The listing has ended.
        send_checked(cluster, "PUT", "/results/old/2", body=CONTENT)
        send_checked(cluster, "DELETE", "/results/old/1")
        status = process.wait(60)
        names = [str(path.relative_to(mirror)) for path in mirror.rglob("*") if path.is_file() and path.read_bytes() == CONTENT]
    if not names:
        return BUG, f"BUG: exit {status}; the destination had the renamed object before the run, and now has it under no name"
    return HELD, f"held: the destination has it as {names}"


run_main(main)
