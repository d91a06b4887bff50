"""Writes beyond capacity beside listers stop the purges and lower the fault tolerance. --control offers 300 writes a second."""

import os
import re
import statistics
import threading
import time

from harness.loaded_cluster import IS_CONTROL, Cluster, exit_with, run_main

LOAD_SECONDS, OBSERVED_SECONDS, MIN_FAULT_TOLERANCE = 260, 100, 2


def main():
    cores = sorted(os.sched_getaffinity(0))
    if len(cores) < 5:
        exit_with(2, f"INCONCLUSIVE: core_count={len(cores)}, expected at least 5")
    with Cluster("--nodes=16 --disks-per-node=2", node_cores=cores[:3], client_cores=cores[3:5]) as cluster:
        cluster.start_service()
        cluster.start_command("bench load --objects 30000").communicate()
        wave = cluster.start_command(f"bench wave --listers 48 --writes-per-second {300 if IS_CONTROL else 7000} --duration {LOAD_SECONDS}s")
        lines, samples, end_time = [], [], time.monotonic() + LOAD_SECONDS
        threading.Thread(target=lambda: lines.extend(wave.stdout), daemon=True).start()
        time.sleep(LOAD_SECONDS - OBSERVED_SECONDS)
        while time.monotonic() < end_time - 5:
            if status := cluster.get_status():
                samples.append(status["sets"])
            time.sleep(4)
        if len(samples) < 3 or any(process.poll() is not None for process in cluster.processes.values()):
            exit_with(2, f"INCONCLUSIVE: sample_count={len(samples)}, or a node has exited")
        if any(re.search(r" [1-9]\d* violations", line) for line in lines):
            exit_with(1, "FAIL: the wave has reported a violation")
        tolerance = statistics.median(min(status["fault_tolerance"] for status in sets) for sets in samples)
        # A purge lowers the tombstone count of a set's disks.
        counts = [[statistics.median(disk.get("tombstones", 0) for disk in status["disks"]) for status in sets] for sets in samples]
        stalled_count = sum(all(left <= right for left, right in zip(series, series[1:])) for series in zip(*counts))
        summary = f"in the last {OBSERVED_SECONDS} s, {stalled_count} of 2 sets had no purge, and the median fault tolerance was {tolerance} of 4"
        exit_with(*((1, f"FAIL: {summary}") if stalled_count or tolerance < MIN_FAULT_TOLERANCE else (0, f"OK: {summary}")))


run_main(main)
