"""A pass that is not exact must say why. `ls --apply-changes` writes to a pipe here, while an object is renamed.

listing.force_walk makes the pass inexact. The control adds --output, with which `ls` reports that."""

import concurrent.futures
import subprocess

from harness.sync_runs import BUG, HELD, IS_CONTROL, Cluster, run_main, send_checked, start_tool

OBJECT_COUNT = 3000


def main():
    with Cluster("--listing-force-walk") as cluster:
        send_checked(cluster, "PUT", "/results")
        with concurrent.futures.ThreadPoolExecutor(8) as executor:
            list(executor.map(lambda index: send_checked(cluster, "PUT", f"/results/m/{index:05d}" + "x" * 100), range(OBJECT_COUNT)))
        arguments = ["--output", cluster.directory / "manifest.txt"] if IS_CONTROL else []
        process = start_tool(cluster, "ls", "s3://results", "--apply-changes", *arguments, stdout=subprocess.PIPE, stderr=subprocess.PIPE)
        rows = process.stdout.readline()
        if IS_CONTROL:
            rows += process.stdout.read()
        else:  # The pipe holds the pass back, so the rename lies within it.
            send_checked(cluster, "PUT", "/results/a-renamed")
            send_checked(cluster, "DELETE", f"/results/m/{0:05d}" + "x" * 100)
            assert process.poll() is None
            rows += process.stdout.read()
        messages = process.stderr.read()
        assert process.wait() == 0, messages
    print(f"standard error: {messages!r}")
    if "a-renamed" in rows or "exact" in messages:
        return HELD, "held: the pass has the final state, or says that it is not exact"
    return BUG, "BUG: `ls --apply-changes` did not apply a rename during its pass, and exited with 0 and an empty standard error"


run_main(main)
