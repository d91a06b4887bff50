#!/usr/bin/env python3
"""Measures `shardwalk.accelerate` beside stock boto3, and the billing example, and checks every result.

It starts a local cluster and loads it. It needs Linux, GNU time, boto3, pyarrow, and shardwalk in PATH, and uses the
package of this checkout. The clients run on the last --client-cores cores. The exit status is 1 if a result is wrong.
"""

import argparse
import csv
import itertools
import json
import os
import statistics
import subprocess
import sys
import tempfile
import time
import urllib.parse
from pathlib import Path
from typing import Any

import boto3
from measure_sync import start_cluster

ROOT_DIRECTORY = Path(__file__).resolve().parents[1]
PACKAGE_DIRECTORY = str(ROOT_DIRECTORY / "python/src")
BUCKET = "bench"
TARGET_OBJECT_COUNT = 40_000_000


def measure_pages(page_count: int, run_count: int) -> None:
    sys.path.insert(0, PACKAGE_DIRECTORY)
    import shardwalk

    clients: dict[str, Any] = {"stock": boto3.client("s3"), "accelerated": shardwalk.accelerate(boto3.client("s3"))}
    for operation in ("list_objects_v2", "list_objects"):
        for _ in range(run_count):
            passes = {name: iter(client.get_paginator(operation).paginate(Bucket=BUCKET)) for name, client in clients.items()}
            milliseconds: dict[str, list[float]] = {name: [] for name in clients}
            for _ in range(page_count):  # The clients alternate, so that both meet the same load.
                contents = []
                for name, pages in passes.items():
                    start = time.process_time()
                    contents.append(next(pages)["Contents"])
                    milliseconds[name].append((time.process_time() - start) * 1000)
                if contents[0] != contents[1]:
                    sys.exit(f"the results of {operation} differ")
            stock, accelerated = map(statistics.mean, milliseconds.values())
            print(f"{operation}: {stock:.1f} ms of CPU a page, accelerated {accelerated:.1f} ms; ratio {stock / accelerated:.1f}", flush=True)


def sum_projects_on_the_nodes() -> dict[str, tuple[int, int]]:
    lines = subprocess.run(["shardwalk", "du", "--json", f"s3://{BUCKET}"], check=True, stdout=subprocess.PIPE).stdout.splitlines()
    return {row["prefix"]: (row["objects"], row["bytes"]) for row in map(json.loads, lines) if row["prefix"]}


def measure_billing(object_count: int, run_count: int, directory: Path) -> None:
    expected, report_path = sum_projects_on_the_nodes(), directory / "usage"
    for manifest, _ in itertools.product(([], [str(directory / "manifest.parquet")]), range(run_count)):
        timer = ["time", "--format=%e %U %S %M", "--output", str(report_path)]
        command = [sys.executable, str(ROOT_DIRECTORY / "examples/billing.py"), f"s3://{BUCKET}", *manifest, "--price-per-gib=0.02"]
        bill = subprocess.run([*timer, *command], env=os.environ | {"PYTHONPATH": PACKAGE_DIRECTORY}, check=True, stdout=subprocess.PIPE, text=True).stdout
        actual = {urllib.parse.unquote(row["project"][1:]): (int(row["objects"]), int(row["bytes"])) for row in csv.DictReader(bill.splitlines())}
        if actual != expected or sum(count for count, _ in actual.values()) != object_count:
            sys.exit(f"the bill differs from the totals of du, or from the {object_count} objects that were loaded")
        wall_seconds, user_seconds, system_seconds, peak_kibibytes = map(float, report_path.read_text().split())
        cpu_seconds, scale = user_seconds + system_seconds, TARGET_OBJECT_COUNT / object_count
        print(f"billing {'with' if manifest else 'without'} a manifest: {wall_seconds:.1f} s, {cpu_seconds:.1f} s of CPU, largest process {peak_kibibytes / 1024:.0f} MiB; "
              f"scaled to 40 million keys {wall_seconds * scale:.0f} s, {cpu_seconds * scale:.0f} s of CPU", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--objects", type=int, default=2_000_000)
    parser.add_argument("--pages", type=int, default=50, help="pages that each boto3 client reads in a run")
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--client-cores", type=int, default=4)
    parser.add_argument("--nodes", type=int, default=4)
    parser.add_argument("--base-port", type=int, default=19000)
    parser.add_argument("--directory", help="parent of the cluster's temporary directory (default TMPDIR)")
    options = parser.parse_args()
    if options.objects < 1000:
        parser.error(f"--objects {options.objects} must be at least 1000")
    cores = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, cores[: -options.client_cores] or cores)
    with tempfile.TemporaryDirectory(dir=options.directory) as directory:
        os.environ["AWS_SHARED_CREDENTIALS_FILE"] = f"{directory}/credentials"
        with start_cluster("measured", Path(directory, "cluster"), options.base_port, options.nodes) as cluster:
            subprocess.run(["shardwalk", "bench", "load", "--tiny", "--objects", str(options.objects), *cluster.get_flags()], check=True, stdout=sys.stderr)
            os.environ.update(AWS_ENDPOINT_URL_S3=cluster.endpoints[0], AWS_ACCESS_KEY_ID=cluster.access_key, AWS_SECRET_ACCESS_KEY=cluster.secret_key)
            boto3.setup_default_session()
            os.sched_setaffinity(0, cores[-options.client_cores :])
            measure_billing(options.objects, options.runs, Path(directory))
            measure_pages(min(options.pages, options.objects // 1000), options.runs)


if __name__ == "__main__":
    main()
