#!/usr/bin/env python3
"""Measure how long an emptied node takes to vote, on 16 nodes of 12+4 on loopback.

Usage: SHARDWALK_BIN=./shardwalk scripts/measure_catch_up.py DIRECTORY [options]

The first call fills DIRECTORY with the generator of measure_density.sh, so it needs Go. Each call starts 15 nodes and a
wave, and then the last node with empty disks. It prints one line of JSON.
"""

import argparse
import csv
import json
import os
import pathlib
import shutil
import subprocess
import sys
import time

SOURCE_DIRECTORY = pathlib.Path(__file__).resolve().parent.parent
sys.path.insert(0, str(SOURCE_DIRECTORY / "test/reproductions"))

from harness.loaded_cluster import Cluster, wait_until  # noqa: E402

NODE_COUNT, EMPTIED_INDEX = 16, 15
# The page rate without the emptied node is that of this range of seconds of the wave.
BASELINE_START, BASELINE_END = 4, 12
SERIES_INTERVAL_SECONDS = 0.25


def parse_cores(text: str) -> list[int]:
    first, _, last = text.partition("-")
    return list(range(int(first), int(last or first) + 1))


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=pathlib.Path)
    parser.add_argument("--objects", type=int, default=3_200_000)
    parser.add_argument("--disks-per-node", type=int, default=8)
    for name in ("emptied", "source", "client"):
        parser.add_argument(f"--{name}-cores", type=parse_cores, help="a range such as 0-3")
    parser.add_argument("--listers", type=int, default=18, help="0 runs no wave")
    parser.add_argument("--writes-per-second", type=int, default=1000)
    parser.add_argument("--seconds", type=int, default=60, help="duration of the wave after the start of the emptied node, and timeout of the vote")
    parser.add_argument("--only-fill", action="store_true", help="end once DIRECTORY is filled")
    parser.add_argument("--until-ready", action="store_true", help="also measure the time until the shards are rebuilt")
    parser.add_argument("--profile", type=pathlib.Path, help="write a CPU profile of 5 s of the emptied node")
    parser.add_argument("--profile-delay", type=float, default=2, help="seconds from its start to that profile")
    return parser.parse_args()


def fill_disks(cluster: Cluster, object_count: int) -> None:
    cluster.start_service()
    # The generator takes the bucket's id from these few objects, which it then replaces.
    cluster.start_command(f"bench load --tiny --seed 1 --objects {object_count} --client-count {object_count // 300 + 1}").communicate()
    cluster.stop_nodes()
    flags = f"-density.directory {cluster.data_directory} -density.objects {object_count} -density.flat=false -density.scattered"
    command = f"go test -count=1 -tags density -timeout 0 -run TestWriteDenseDisks ./internal/store/object {flags}"
    subprocess.run(command.split(), cwd=SOURCE_DIRECTORY, env={**os.environ, "GOGC": "400"}, check=True)
    cluster.start_service()
    # Until the coordinators have stored their cursors, each start would compare all records.
    time.sleep(15)
    cluster.stop_nodes()


def sum_metric(metrics: dict[str, float], prefix: str) -> float:
    return sum(value for name, value in metrics.items() if name.startswith(prefix))


def sum_source_costs(cluster: Cluster) -> tuple[float, float]:
    """Return the CPU seconds and the scanned records of the nodes that are not emptied."""
    scanned_count = sum(sum_metric(cluster.read_metrics(index), "disk_scanned_records_total") for index in range(EMPTIED_INDEX))
    return sum(cluster.read_cpu_seconds()[:EMPTIED_INDEX]), scanned_count


def compute_page_rate(series_path: pathlib.Path, start_seconds: float, end_seconds: float) -> float:
    with series_path.open() as series:
        counts = [int(row["requests"]) for row in csv.DictReader(series) if start_seconds < float(row["seconds"]) <= end_seconds]
    return sum(counts) / len(counts) / SERIES_INTERVAL_SECONDS


def measure_catch_up(cluster: Cluster, arguments: argparse.Namespace) -> dict[str, float | None]:
    cluster.start_nodes(*range(EMPTIED_INDEX))
    if not wait_until(lambda: cluster.count_ready_nodes() == EMPTIED_INDEX, 300):
        raise RuntimeError("the sources were not ready within 300 s")
    for path in (disk["path"] for disk in cluster.nodes[EMPTIED_INDEX]["disks"]):
        shutil.rmtree(path)
        os.mkdir(path)
    # The sources compute their range digests after a start.
    time.sleep(5 + arguments.objects / 1e6)
    wave, series_path = None, cluster.directory / "series.csv"
    if arguments.listers:
        flags = f"--listers {arguments.listers} --writes-per-second {arguments.writes_per_second} --duration {BASELINE_END + arguments.seconds}s"
        wave = cluster.start_command(f"bench wave --route proxied --json {flags} --series {series_path}")
        time.sleep(BASELINE_END)
    costs_before, start_time = sum_source_costs(cluster), time.monotonic()
    cluster.node_cores = arguments.emptied_cores
    cluster.start_nodes(EMPTIED_INDEX)
    if arguments.profile:
        time.sleep(arguments.profile_delay)
        arguments.profile.write_bytes(cluster.send_request("GET", "/-/debug/pprof/profile", [("seconds", "5")], EMPTIED_INDEX).body)
    has_voted = wait_until(lambda: sum_metric(cluster.read_metrics(EMPTIED_INDEX), "heal_catch_ups_total") >= arguments.disks_per_node, arguments.seconds)
    vote_seconds, metrics, costs = time.monotonic() - start_time, cluster.read_metrics(EMPTIED_INDEX), sum_source_costs(cluster)
    (cluster.directory / "metrics.json").write_text(json.dumps(metrics, indent=0))
    result = {
        "vote_seconds": vote_seconds if has_voted else None,
        "records_per_second": (sum_metric(metrics, "node_disk_missing_objects") + metrics["heal_rebuilt_payloads_total"]) / vote_seconds,
        "emptied_cpu_seconds": cluster.read_cpu_seconds()[EMPTIED_INDEX],
        "emptied_peak_mib": cluster.read_memory_mib("VmHWM")[EMPTIED_INDEX],
        "source_cpu_seconds": costs[0] - costs_before[0],
        "scans_per_record": (costs[1] - costs_before[1]) / arguments.objects,
        "step_seconds": sum_metric(metrics, "background_step_seconds_total"),
        "wait_seconds": sum_metric(metrics, "background_wait_seconds_total"),
    }
    if arguments.until_ready and wait_until(lambda: cluster.count_ready_nodes() == NODE_COUNT, 3600, 1):
        result["ready_seconds"] = time.monotonic() - start_time
    if wave:
        output = wave.communicate()[0]
        (cluster.directory / "wave.json").write_text(output)
        baseline_rate = compute_page_rate(series_path, BASELINE_START, BASELINE_END - 1)
        page_rate = compute_page_rate(series_path, BASELINE_END, BASELINE_END + vote_seconds)
        result.update(wave_status=wave.returncode, baseline_page_rate=baseline_rate, page_ratio=page_rate / baseline_rate)
    return result


def main() -> None:
    arguments = parse_arguments()
    arguments.directory.mkdir(exist_ok=True)
    layout_flags, marker = f"--nodes={NODE_COUNT} --disks-per-node={arguments.disks_per_node}", arguments.directory / "is-loaded"
    # These are the defaults of a machine with 4 cores and 16 GiB.
    server_flags = "--runtime-memory-limit-bytes=6GiB --storage-disk-cache-bytes=228MiB --listing-memory-cache-bytes=228MiB --runtime-max-procs=4"
    with Cluster(layout_flags, server_flags, client_cores=arguments.client_cores, directory=arguments.directory.resolve()) as cluster:
        if not marker.exists():
            fill_disks(cluster, arguments.objects)
            marker.touch()
        if arguments.only_fill:
            return
        cluster.node_cores = arguments.source_cores
        result = measure_catch_up(cluster, arguments)
        cluster.stop_nodes()
    print(json.dumps({name: value and round(value, 2) for name, value in result.items()}))


if __name__ == "__main__":
    main()
