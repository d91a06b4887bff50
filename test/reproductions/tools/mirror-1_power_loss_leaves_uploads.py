"""After a power loss of the machine that runs `sync`, the next run must abort the uploads that the last one left open.

The control kills the process, and leaves its file system intact."""

import os
import signal
import time

from harness.sync_runs import BUG, HELD, IS_CONTROL, Cluster, LoopVolume, list_uploads, run_main, run_tool, send_checked, start_tool, wait_until

FILE_COUNT = 4


def main():
    with Cluster() as cluster, LoopVolume(cluster.directory / "client", 64 << 20) as volume:
        send_checked(cluster, "PUT", "/results")
        source = cluster.directory / "source"
        source.mkdir()
        arguments = ["sync", source, "s3://results", "--state-dir", volume.path / "state"]
        assert run_tool(cluster, *arguments).returncode == 0
        os.system(f"sync -f {volume.path}")
        for index in range(FILE_COUNT):
            (source / f"reads-{index}.bam").write_bytes(os.urandom(40 << 20))
        process = start_tool(cluster, *arguments, "--bandwidth-limit", "8MB")
        wait_until(lambda: len(list_uploads(cluster, "results")) == FILE_COUNT)
        time.sleep(12)  # The journal of ext4 commits every 5 s.
        process.send_signal(signal.SIGSTOP)
        if not IS_CONTROL:
            volume.cut_power()
        process.kill()
        process.wait()
        volume.remount()
        interrupted = set(list_uploads(cluster, "results"))
        assert interrupted, "the run had no open upload"
        print("journal sizes:", [path.stat().st_size for path in volume.path.glob("state/*/upload-*")])
        for _ in range(2):
            assert run_tool(cluster, *arguments).returncode == 0
        remaining = interrupted & set(list_uploads(cluster, "results"))
    if remaining:
        return BUG, f"BUG: {len(remaining)} of {len(interrupted)} uploads that were open at the power loss remain after two successful runs"
    return HELD, f"held: the next run aborted all {len(interrupted)} open uploads"


run_main(main)
