"""Concurrent ls jobs on one client link time out. --control runs the same jobs sequentially on the same link."""

import time

from harness.isolated_cluster import IS_CONTROL, Cluster, map_parallel, run_main
from harness.proxies import get_response_bytes, limit_response_rate

OBJECT_COUNT, JOB_COUNT, LINK_RATE = 300_000, 40, "50mbit"


def main():
    with Cluster("--nodes=8", "--disks-per-node=1", "--set-size=4") as cluster:
        dev_flag = f"--dev-dir={cluster.data_directory}"
        assert cluster.run_command("bench", "load", dev_flag, f"--objects={OBJECT_COUNT}", "--tiny").returncode == 0
        assert cluster.run_command("ls", "s3://bench", dev_flag).stdout.count("\n") == OBJECT_COUNT
        limit_response_rate(LINK_RATE, "9000 0xfff8", queue_bytes=500000)

        def run_job(_):
            result = cluster.run_command("ls", "s3://bench", dev_flag, GOMAXPROCS="2")
            return result.returncode, result.stdout.count("\n"), result.stderr.strip()

        start_time = time.monotonic()
        results = map_parallel(run_job, range(JOB_COUNT), 1 if IS_CONTROL else JOB_COUNT)
        failures = [result for result in results if result[:2] != (0, OBJECT_COUNT)]
        sent_megabytes = get_response_bytes() / 1e6
        print(f"{len(failures)} of {JOB_COUNT} jobs failed; {time.monotonic() - start_time:.0f} s, {sent_megabytes:.0f} MB; {failures[:2]}")
        return bool(failures)


run_main(main)
