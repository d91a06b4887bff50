#!/usr/bin/env python3
"""240 one-disk nodes under 500 writes a second: a wave of 50 listers, then one of 500. --control: 50 listers again.
Run it on 8 cores (NODE_CORES). Needs 25 GB of memory and 4 GB in TMPDIR."""

import re
import sys

from harness.stress import IS_CONTROL, Cluster

with Cluster("--nodes 240 --disks-per-node 1 --set-size 16 --parity 4") as cluster:
    cluster.run_command("bench load --objects 40000 --seed 1 --metrics-urls=")

    def run_wave(lister_count, duration):
        before = cluster.sum_metrics("fallbacks|rpc_calls_total|rpc_connections|block_walks")
        output = cluster.run_command(
            f"bench wave --listers {lister_count} --cold --writes-per-second 500 --duration {duration}s --request-timeout 10s --metrics-urls="
        )
        report = dict(re.findall(r"^(\S.*?)  +([\d.]+)$", output, re.MULTILINE))
        print(
            lister_count,
            "listers:",
            {
                name: value
                for name, value in report.items()
                if re.search("requests/s|p99|errors|violations|acknowledged|wall|pages from", name)
            },
        )
        print("  pages a second:", *re.findall(r"(\d+)/s,", output))
        print(
            "  counters:",
            {
                name: value - before.get(name, 0)
                for name, value in cluster.sum_metrics("fallbacks|rpc_calls_total|rpc_connections|block_walks").items()
            },
        )
        return float(report["pages or requests/s"]), int(report["errors"])

    base_rate, _ = run_wave(50, 12)
    rate, error_count = run_wave(50 if IS_CONTROL else 500, 15)
sys.exit(1 if error_count > 0 or rate < base_rate / 2 else 0)
