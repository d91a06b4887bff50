"""`diff` compares an exact pass as of its end, or fails. TMPDIR is full during the first of two nightly comparisons.

During the second of three passes, one key is created, one overwritten and one deleted. The control has space in TMPDIR."""

import json
import subprocess

from harness.sync_runs import BINARY, BUG, HELD, IS_CONTROL, Cluster, run_main, run_tool, send_checked, start_tool

OBJECT_COUNT = 80_000


def main():
    with Cluster() as cluster:
        subprocess.run([BINARY, "bench", "load", "--dev-dir", cluster.data_directory, "--bucket", "results", "--tiny", "--objects", str(OBJECT_COUNT)], check=True, capture_output=True)
        send_checked(cluster, "PUT", "/results/a-overwritten", body=b"old")
        send_checked(cluster, "PUT", "/results/a-deleted", body=b"old")
        manifests = [cluster.directory / f"night-{index}.txt" for index in range(3)]
        assert run_tool(cluster, "ls", "s3://results", "--output", manifests[0]).returncode == 0
        scope_path = cluster.directory / ".night-1.txt.scope"
        process = start_tool(cluster, "ls", "s3://results", "--scope", scope_path, stdout=subprocess.PIPE)
        rows = process.stdout.readline()  # The pipe holds the pass back.
        send_checked(cluster, "PUT", "/results/a-created", body=b"new")
        send_checked(cluster, "PUT", "/results/a-overwritten", body=b"new")
        send_checked(cluster, "DELETE", "/results/a-deleted")
        manifests[1].write_text(rows + process.stdout.read())
        assert process.wait() == 0
        record = json.loads(scope_path.read_text())
        assert record["exact"] and record["changed_keys"] == 3, record
        assert run_tool(cluster, "ls", "s3://results", "--output", manifests[2]).returncode == 0

        temporary = cluster.directory / "tmp"
        temporary.mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=64m" if IS_CONTROL else "size=512k", "tmpfs", temporary], check=True)
        first = run_tool(cluster, "diff", manifests[0], manifests[1], TMPDIR=str(temporary))
        subprocess.run(["umount", temporary], check=True)
        second = run_tool(cluster, "diff", manifests[1], manifests[2])
        assert second.returncode == 0
    missed = [key for key in ("a-created", "a-overwritten", "a-deleted") if key not in first.stdout + second.stdout]
    if first.returncode == 0 and missed:
        return BUG, f"BUG: neither night reports {missed}; both exit with 0, and the first prints only {first.stderr.strip()!r}"
    return HELD, f"held: the first comparison exits with {first.returncode}, and reports {first.stdout.split()}"


run_main(main)
