"""With one of four nodes paused, ls times out instead of using plain pages. --control pauses no node."""

import os
import signal
import time

from harness.isolated_cluster import IS_CONTROL, Cluster, run_main


def main():
    # force_walk makes the block API answer 501.
    with Cluster("--listing-force-walk") as cluster:
        cluster.put_objects("data", ["key"])
        pid = cluster.info["nodes"][3]["pid"]
        if not IS_CONTROL:
            os.kill(pid, signal.SIGSTOP)
        try:
            start_time = time.monotonic()
            result = cluster.run_command("ls", "s3://data", "--endpoints", ",".join(cluster.endpoints))
        finally:
            os.kill(pid, signal.SIGCONT)
        print(f"ls: exit {result.returncode} after {time.monotonic() - start_time:.0f} s {result.stderr.strip()}")
        return result.returncode != 0


run_main(main)
