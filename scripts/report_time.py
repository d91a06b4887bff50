#!/usr/bin/env python3
"""Prints where the time of a benchmark on several machines went, as Markdown tables.

    report_time.py wave.json machines/*

Each directory belongs to one machine, and has the output of sample_machine.py as samples.jsonl. A client's directory
also has its `shardwalk bench --json` report, under the given name. The other machines count as servers.
"""

import argparse
import json
import math
import statistics
from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from datetime import datetime
from pathlib import Path
from typing import Any

CPU_GROUPS = {
    "user": ("user", "nice"),
    "kernel": ("system", "irq", "softirq"),
    "waiting for disk": ("iowait",),
    "taken by the host": ("steal",),
    "idle": ("idle",),
}
LAST_CLIENT_COUNT = 3
MIN_PROCESS_PERCENT = 1.0


@dataclass
class Machine:
    name: str
    samples: list[dict[str, float]]
    result: dict[str, Any] | None

    def get_time(self, field: str) -> float:
        assert self.result is not None
        return datetime.fromisoformat(self.result[field]).timestamp()

    def get_measure(self, name: str) -> float:
        assert self.result is not None
        return float(self.result["summary"].get(name, 0))

    def compute_usage(self, start: float, end: float) -> dict[str, float]:
        """Return percentages of the machine's cores, of the time that its disk was busy, and megabytes a second."""
        first, last = (min(self.samples, key=lambda sample: abs(sample["time"] - time)) for time in (start, end))
        change = {name: value - first.get(name, 0) for name, value in last.items()}
        cpu_seconds = {group: sum(change[state] for state in states) for group, states in CPU_GROUPS.items()}
        cpu_total = sum(cpu_seconds.values())
        process_seconds = {name: seconds for name, seconds in change.items() if name.startswith("process:")}
        usage = {f"{name} (%)": 100 * seconds / cpu_total for name, seconds in (cpu_seconds | process_seconds).items()}
        usage["disk busy (% of the time)"] = 100 * change["disk_busy"] / change["time"]
        for name in ("sent", "received", "disk_read", "disk_written"):
            usage[f"{name.replace('_', ' ')} (MB/s)"] = change[f"{name}_bytes"] / 1e6 / change["time"]
        return usage


def read_machine(directory: Path, report_name: str) -> Machine:
    # The sampler may be in the middle of its last line.
    samples = [json.loads(line) for line in (directory / "samples.jsonl").read_text().split("\n")[:-1]]
    report_path = directory / report_name
    return Machine(directory.name, samples, json.loads(report_path.read_text())["results"][0] if report_path.exists() else None)


def get_quantile(values: Iterable[float], fraction: float) -> float:
    ordered = sorted(values)
    return ordered[math.ceil(fraction * len(ordered)) - 1]


def print_table(header: Sequence[str], rows: Iterable[Sequence[str | float]]) -> None:
    for row in (header, ["---"] * len(header), *rows):
        print("|", " | ".join(cell if isinstance(cell, str) else f"{cell:.0f}" if cell >= 100 else f"{cell:.3g}" for cell in row), "|")
    print()


def print_phases(clients: list[Machine], start: float) -> None:
    phases = {"started": [client.get_time("start") - start for client in clients]}
    if all(client.result and "first_page_latency" in client.result for client in clients):
        phases["first pages"] = [
            client.get_time("start") - start + client.result["first_page_latency"]["max_ms"] / 1000 for client in clients if client.result
        ]
    phases["finished"] = [client.get_time("end") - start for client in clients]
    print_table(
        ["seconds until", "half of the clients", "90%", "the last"],
        ([name, *(get_quantile(times, fraction) for fraction in (0.5, 0.9, 1))] for name, times in phases.items()),
    )


def print_usage(clients: list[Machine], servers: list[Machine], start: float) -> None:
    """A client counts until it has finished, and every machine until 90% of the clients have."""
    end = get_quantile((client.get_time("end") for client in clients), 0.9)
    groups = {
        "client": [client.compute_usage(start, min(end, client.get_time("end"))) for client in clients],
        "server": [server.compute_usage(start, end) for server in servers],
    }
    groups = {role: usages for role, usages in groups.items() if usages}
    rows: list[list[str | float]] = []
    for name in dict.fromkeys(name for usages in groups.values() for usage in usages for name in usage):
        columns = [[usage.get(name, 0) for usage in usages] for usages in groups.values()]
        if not name.startswith("process:") or max(statistics.fmean(column) for column in columns) >= MIN_PROCESS_PERCENT:
            rows.append([name.replace(":", " "), *(round(summarize(column), 1) for column in columns for summarize in (statistics.fmean, max))])
    print_table(["until 90% had finished", *(f"{role}, {summary}" for role in groups for summary in ("mean", "highest"))], rows)


def print_last_clients(clients: list[Machine], start: float) -> None:
    ordered = sorted(clients, key=lambda client: client.get_time("end"))
    selected = [("first", ordered[0]), ("median", ordered[len(ordered) // 2]), *(("last", client) for client in ordered[-LAST_CLIENT_COUNT:])]
    measures = ("client_cpu_ms_per_request", "proxy_cpu_ms_per_request", "p50_ms", "p99_ms", "errors")
    rows: list[list[str | float]] = []
    for rank, client in selected:
        usage = client.compute_usage(start, client.get_time("end"))
        shares = (round(usage[name], 1) for name in ("idle (%)", "taken by the host (%)"))
        rows.append([f"{rank}: {client.name}", client.get_time("end") - start, *shares, *map(client.get_measure, measures)])
    print_table(["client", "seconds", "idle (%)", "taken by the host (%)", *measures], rows)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("report_name", help="file name of each client's report")
    parser.add_argument("directories", nargs="+", type=Path, help="one directory for each machine")
    arguments = parser.parse_args()
    machines = [read_machine(directory, arguments.report_name) for directory in arguments.directories]
    clients = [machine for machine in machines if machine.result]
    if not clients:
        parser.error(f"no directory has the report {arguments.report_name!r}")
    start = min(client.get_time("start") for client in clients)
    print_phases(clients, start)
    print_usage(clients, [machine for machine in machines if not machine.result], start)
    print_last_clients(clients, start)


if __name__ == "__main__":
    main()
