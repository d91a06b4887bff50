"""A key that fails must not keep the other keys from being copied. Every fourth object is unreadable, so none is adjacent to another.

The first backup copies all readable objects. The second must copy a new one. The control has 20 unreadable objects instead of 140."""

import concurrent.futures
import os
import pathlib
import time

from harness.sync_runs import BUG, HELD, IS_CONTROL, Cluster, run_main, run_tool, send_checked

LOST_COUNT, LOST_BYTES = 20 if IS_CONTROL else 140, 600 << 10


def main():
    with Cluster() as cluster:
        send_checked(cluster, "PUT", "/results")
        large_content = os.urandom(LOST_BYTES)
        with concurrent.futures.ThreadPoolExecutor(8) as executor:
            list(executor.map(lambda index: send_checked(cluster, "PUT", f"/results/2026/{index:04d}", body=b"small" if index % 4 else large_content), range(4 * LOST_COUNT)))
        time.sleep(1)
        # Only the large objects have shard files.
        for node in cluster.description["nodes"][:2]:
            for disk in node["disks"]:
                for path in pathlib.Path(disk["path"]).rglob("*"):
                    if path.is_file() and LOST_BYTES // 6 <= path.stat().st_size < LOST_BYTES // 5 and "index" not in path.parts:
                        path.unlink()
        assert cluster.send_request("GET", "/results/2026/0000").status == 503
        backup = cluster.directory / "backup"
        arguments = ["sync", "s3://results", backup, "--request-timeout", "2s"]
        first = run_tool(cluster, *arguments)
        assert first.returncode == 1 and len(list(backup.glob("2026/*"))) == 3 * LOST_COUNT, "the first run did not copy all readable objects"
        send_checked(cluster, "PUT", "/results/2027/new", body=b"new")
        for _ in range(2):
            last = run_tool(cluster, *arguments)
        is_copied = (backup / "2027/new").exists()
        assert send_checked(cluster, "GET", "/results/2027/new").body == b"new"
    if not is_copied:
        return BUG, f"BUG: two runs did not copy the readable key 2027/new: {last.stderr.splitlines()[-1][:120]}"
    return HELD, "held: the new key was copied"


run_main(main)
