#!/usr/bin/env python3
"""Writes a Linux machine's CPU, network and disk counters as JSON lines, until it is stopped.

Run it on every server and client during a benchmark. report_time.py reads its output.
"""

import argparse
import json
import os
import time
from collections import Counter
from pathlib import Path

CPU_STATES = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")
TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")


def read_cpu_seconds() -> dict[str, float]:
    ticks = Path("/proc/stat").read_text().split()[1:]
    return {state: int(count) / TICKS_PER_SECOND for state, count in zip(CPU_STATES, ticks)}


def read_network_bytes(interface: str) -> dict[str, float]:
    directory = Path("/sys/class/net", interface, "statistics")
    return {"sent_bytes": int((directory / "tx_bytes").read_text()), "received_bytes": int((directory / "rx_bytes").read_text())}


def read_disk_counters(device: str) -> dict[str, float]:
    fields = Path("/sys/class/block", device, "stat").read_text().split()
    return {"disk_read_bytes": int(fields[2]) * 512, "disk_written_bytes": int(fields[6]) * 512, "disk_busy": int(fields[9]) / 1000}


class ProcessCounters:
    """Sums CPU seconds by program, or by subcommand for shardwalk. The sums include processes that have exited."""

    def __init__(self) -> None:
        self.previous_ticks: dict[str, int] = {}
        self.totals: Counter[str] = Counter()

    def read_seconds(self) -> dict[str, float]:
        for directory in Path("/proc").glob("[0-9]*"):
            try:
                arguments = (directory / "cmdline").read_bytes().decode(errors="replace").split("\0")
                fields = (directory / "stat").read_text().rpartition(")")[2].split()
            except (FileNotFoundError, ProcessLookupError):
                continue
            program = os.path.basename(arguments[0]) or "kernel threads"
            name = f"shardwalk {arguments[1]}" if program.startswith("shardwalk") else program
            process_id = f"{directory.name} {fields[19]}"  # The start time distinguishes processes with the same pid.
            ticks = int(fields[11]) + int(fields[12])
            self.totals[f"process:{name}"] += ticks - self.previous_ticks.get(process_id, 0)
            self.previous_ticks[process_id] = ticks
        return {name: ticks / TICKS_PER_SECOND for name, ticks in self.totals.items() if ticks}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--interface", required=True, help="network interface of the benchmark's traffic")
    parser.add_argument("--device", required=True, help="block device of the data, such as vda")
    parser.add_argument("--interval", type=float, default=1, help="seconds between samples")
    arguments = parser.parse_args()
    processes = ProcessCounters()
    while True:
        sample = {"time": time.time()} | read_cpu_seconds() | read_network_bytes(arguments.interface)
        print(json.dumps(sample | read_disk_counters(arguments.device) | processes.read_seconds()), flush=True)
        time.sleep(arguments.interval)


if __name__ == "__main__":
    main()
