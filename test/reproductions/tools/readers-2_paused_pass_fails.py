"""ls and diff fail on a healthy cluster if their own process is stopped for more than four request timeouts.

--control stops them for less than that.
"""

import signal
import subprocess
import time

from harness.isolated_cluster import BINARY, IS_CONTROL, Cluster, run_main
from harness.proxies import limit_response_rate

OBJECT_COUNT = 12_000
PROCESS_COUNT = 6
# The default --request-timeout is 15 s, so the retry budget is 60 s.
PAUSE_SECONDS = 30 if IS_CONTROL else 65


def main() -> bool:
    with Cluster() as cluster:
        endpoints_flag = "--endpoints=" + ",".join(cluster.endpoints)
        load = cluster.run_command("bench", "load", "--tiny", "--long-keys", f"--objects={OBJECT_COUNT}", "--concurrency=64", endpoints_flag)
        assert load.returncode == 0, load.stderr
        baseline = cluster.run_command("ls", "s3://bench", "--output=baseline.parquet", endpoints_flag)
        assert baseline.returncode == 0, baseline.stderr
        # At this rate a pass takes over 1 s, so the signal arrives while requests are in flight.
        limit_response_rate("30mbit", queue_bytes=300_000)
        stopped: list[tuple[str, subprocess.Popen[bytes], float]] = []
        for index in range(PROCESS_COUNT):
            arguments = ["diff", "baseline.parquet", "s3://bench"] if index % 2 else ["ls", "s3://bench", f"--output={index}.parquet"]
            log_name = f"{arguments[0]}-{index}"
            process = cluster.start_process([BINARY, *arguments, endpoints_flag], log_name, env=cluster.get_environment())
            time.sleep(0.7)
            assert process.poll() is None, f"{log_name} ended before SIGSTOP"
            process.send_signal(signal.SIGSTOP)
            stopped.append((log_name, process, time.monotonic() + PAUSE_SECONDS))
            time.sleep(3)
        has_bug = False
        for log_name, process, resume_time in stopped:
            time.sleep(max(0, resume_time - time.monotonic()))
            process.send_signal(signal.SIGCONT)
            exit_status = process.wait(120)
            output = (cluster.directory / f"{log_name}.log").read_text().strip()
            print(f"{log_name}: {exit_status=}: {output!r}")
            assert exit_status == 0 or "deadline exceeded" in output, f"{log_name} failed for another reason"
            has_bug |= exit_status != 0
        return has_bug


run_main(main)
