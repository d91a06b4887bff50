#!/usr/bin/env python3
"""Runs `shardwalk ls` and `shardwalk sync --check` jobs at once, under writes and renames, and checks every answer.

`shardwalk bench load` must have filled --bucket and --mirror with the same --seed and --objects. Each job must report what
`shardwalk diff` finds between them after the writes, and the renamed objects as of one instant. Credentials are
AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY. On several machines, pass each its --client-index and the same --start-at.
Manifests and the jobs' temporary files go to TMPDIR. It needs Linux, and no Python package.

The result is one line of JSON. The exit status is 1 unless every job is exact and correct, and the writes outlast the jobs.
"""

import argparse
import hashlib
import hmac
import json
import math
import os
import random
import re
import shutil
import statistics
import subprocess
import sys
import tempfile
import threading
import time
import urllib.parse
import urllib.request
import uuid
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from http.client import HTTPException
from pathlib import Path
from typing import Any

MEBIBYTE = 1 << 20
RENAMED_OBJECT_COUNT = 2
RENAME_INTERVAL_SECONDS = 0.25
# The writer's keys and the renamed ones are a key of the dataset, this separator and a suffix. No other key changes its content.
TRANSIENT_SEPARATOR = "~"
SYNC_REASONS = {"missing": "added", "different": "changed", "extra": "deleted"}
KEY_MARKER = f"{TRANSIENT_SEPARATOR}moved-{uuid.uuid4().hex[:8]}-"

# A difference is the change that `shardwalk diff MIRROR BUCKET` prints, and its key.
Difference = tuple[str, str]


def omit_transient_keys(differences: list[Difference]) -> set[Difference]:
    return {(change, key) for change, key in differences if change != "added" or TRANSIENT_SEPARATOR not in key}


@dataclass
class KeyLifetime:
    put_call: float
    put_return: float = math.inf
    delete_call: float = math.inf
    delete_return: float = math.inf

    def allows_state(self, is_present: bool, instant: float) -> bool:
        if is_present:
            return self.put_call <= instant <= self.delete_return
        return instant <= self.put_return or self.delete_call <= instant


@dataclass
class Job:
    kind: str
    output_path: Path
    start: float
    end: float
    cpu_seconds: float
    peak_mebibytes: float
    # inexact_reason is None for an exact job. errors describes its wrong answers.
    inexact_reason: str | None = None
    errors: list[str] = field(default_factory=list)

    def matches_history(self, present_keys: set[str], undecided_keys: set[str], lifetimes: dict[str, KeyLifetime]) -> bool:
        calls = [instant for lifetime in lifetimes.values() for instant in (lifetime.put_call, lifetime.delete_call)]
        instants = [instant for instant in [self.start, *calls] if self.start <= instant <= self.end]
        for key in sorted(lifetimes, key=lambda key: key not in present_keys):
            if key not in present_keys or key not in undecided_keys:
                instants = [instant for instant in instants if lifetimes[key].allows_state(key in present_keys, instant)]
        return bool(instants) and all(lifetimes[key].delete_return >= self.start for key in present_keys)


def send_request(endpoint: str, method: str, path: str, query: str = "") -> str:
    """Sends a request without a body, signed with SigV4. query must be in canonical form."""
    timestamp, path = time.strftime("%Y%m%dT%H%M%SZ", time.gmtime()), urllib.parse.quote(path)
    scope = [timestamp[:8], os.environ.get("AWS_REGION", "us-east-1"), "s3", "aws4_request"]
    headers = {"host": urllib.parse.urlsplit(endpoint).netloc, "x-amz-content-sha256": "UNSIGNED-PAYLOAD", "x-amz-date": timestamp}
    canonical = [method, path, query, *(f"{name}:{value}" for name, value in headers.items()), "", ";".join(headers), "UNSIGNED-PAYLOAD"]
    signed_text = "\n".join(["AWS4-HMAC-SHA256", timestamp, "/".join(scope), hashlib.sha256("\n".join(canonical).encode()).hexdigest()])
    signature = f"AWS4{os.environ['AWS_SECRET_ACCESS_KEY']}".encode()
    for text in [*scope, signed_text]:
        signature = hmac.digest(signature, text.encode(), "sha256")
    credential = "/".join([os.environ["AWS_ACCESS_KEY_ID"], *scope])
    headers["authorization"] = f"AWS4-HMAC-SHA256 Credential={credential}, SignedHeaders={';'.join(headers)}, Signature={signature.hex()}"
    with urllib.request.urlopen(urllib.request.Request(f"{endpoint}{path}?{query}", headers=headers, method=method), timeout=60) as response:
        return str(response.read().decode())


def select_endpoint(endpoints: str) -> str:
    """Returns a random endpoint of a list that may have ranges, as in http://store{01..48}:9000."""
    return re.sub(
        r"\{(\d+)\.\.(\d+)\}",
        lambda bounds: str(random.randint(int(bounds[1]), int(bounds[2]))).zfill(len(bounds[1])),
        random.choice(endpoints.split(",")),
    )


class Benchmark:
    def __init__(self, options: argparse.Namespace, directory: Path) -> None:
        self.options, self.directory = options, directory
        self.lifetimes: dict[str, KeyLifetime] = {}
        self.is_stopped = threading.Event()
        # Both describe the mirror, and are read after the writes.
        self.object_count = 0
        self.expected_differences: set[Difference] = set()

    def build_command(self, *arguments: object) -> list[str]:
        return [self.options.program, *map(str, arguments), "--endpoints", self.options.endpoints]

    def fetch_anchor_keys(self) -> list[str]:
        """Returns the first key of several projects of the dataset."""
        endpoint, path = select_endpoint(self.options.endpoints), f"/{self.options.mirror}"
        pages = [send_request(endpoint, "GET", path, f"list-type=2&max-keys=1&start-after=p{index:03}") for index in range(0, 100, 9)]
        return re.findall("<Key>(.*?)</Key>", "".join(pages))

    def rename_object(self, anchor_keys: list[str]) -> None:
        endpoint, previous_key = select_endpoint(self.options.endpoints), None
        while not self.is_stopped.wait(RENAME_INTERVAL_SECONDS):
            key = f"{random.choice(anchor_keys)}{KEY_MARKER}{uuid.uuid4().hex}"
            self.lifetimes[key] = KeyLifetime(time.monotonic())
            try:
                send_request(endpoint, "PUT", f"/{self.options.bucket}/{key}")
                self.lifetimes[key].put_return = time.monotonic()
                deleted_key, previous_key = previous_key, key
                if deleted_key:
                    self.lifetimes[deleted_key].delete_call = time.monotonic()
                    send_request(endpoint, "DELETE", f"/{self.options.bucket}/{deleted_key}")
                    self.lifetimes[deleted_key].delete_return = time.monotonic()
            except (OSError, HTTPException):  # A failed write may take effect at any later time, so it gets no return time.
                endpoint = select_endpoint(self.options.endpoints)
        send_request(endpoint, "DELETE", f"/{self.options.bucket}/{previous_key}")

    def measure_used_bytes(self) -> int:
        """Returns the peak growth of TMPDIR's file system, because the jobs' temporary files have no names."""
        samples = [shutil.disk_usage(self.directory).used]
        while not self.is_stopped.wait(0.5):
            samples.append(shutil.disk_usage(self.directory).used)
        return max(samples) - samples[0]

    def run_job(self, index: int) -> Job:
        kind, output_path = self.options.kinds[index % len(self.options.kinds)], self.directory / str(index)
        source, mirror = f"s3://{self.options.bucket}", f"s3://{self.options.mirror}"
        if kind == "ls":
            command = self.build_command("ls", source, "--output", f"{output_path}.parquet", "--scope", f"{output_path}.scope")
        else:
            command = self.build_command("sync", "--check", "--json", source, mirror)
        start = time.monotonic()
        with output_path.open("w") as output, open(f"{output_path}.log", "w", encoding="utf-8") as log:
            # The low priority keeps the writer, which shares the cores, at its rate.
            process = subprocess.Popen(["nice", "--adjustment=19", *command], stdout=output, stderr=log)
        _, status, usage = os.wait4(process.pid, 0)
        process.returncode = os.waitstatus_to_exitcode(status)
        return Job(kind, output_path, start, time.monotonic(), usage.ru_utime + usage.ru_stime, usage.ru_maxrss / 1024)

    def find_differences(self, newer: str) -> list[Difference]:
        command = self.build_command("diff", "--json", "--allow-other-location", f"s3://{self.options.mirror}", newer)
        result = subprocess.run(command, capture_output=True, text=True, check=False)
        if result.returncode != 0:
            raise OSError(f"the diff of {newer} failed: {result.stderr}")
        return [(row["change"], row["key"]) for row in map(json.loads, result.stdout.splitlines())]

    def read_expected_answer(self) -> None:
        command = self.build_command("du", "--json", "--depth=0", f"s3://{self.options.mirror}")
        self.object_count = json.loads(subprocess.run(command, stdout=subprocess.PIPE, check=True).stdout)["objects"]
        self.expected_differences = omit_transient_keys(self.find_differences(f"s3://{self.options.bucket}"))

    def check_differences(self, job: Job, differences: list[Difference], undecided_keys: set[str]) -> None:
        if mismatches := omit_transient_keys(differences) ^ self.expected_differences:
            job.errors.append(f"{job.kind} has {len(mismatches)} wrong or omitted differences, such as {min(mismatches)}")
        present_keys = {key for _, key in differences if KEY_MARKER in key}
        if job.inexact_reason is None and not job.matches_history(present_keys, undecided_keys, self.lifetimes):
            job.errors.append(f"no instant during {job.kind} has the renamed keys {sorted(present_keys)}")

    def check_listing(self, job: Job) -> None:
        scope = json.loads(Path(f"{job.output_path}.scope").read_text(encoding="utf-8"))
        job.inexact_reason = scope.get("reason")
        undecided_keys = {change["key"] for change in scope.pop("changes", []) if change.get("undecided")}
        self.check_differences(job, self.find_differences(f"{job.output_path}.parquet"), undecided_keys)

    def check_sync(self, job: Job) -> None:
        *rows, summary = map(json.loads, job.output_path.read_text().splitlines())
        job.inexact_reason = None if summary["exact"] else summary.get("inexact_reason", "unknown")
        unchanged_count = self.object_count - sum(change != "added" for change, _ in self.expected_differences)
        if summary["failed"] or summary["unchanged"] != unchanged_count or "differ in" not in summary["error"]:
            job.errors.append(f"expected {unchanged_count} unchanged objects and no failure, actual {summary}")
        # sync does not say which keys are undecided, so any may be.
        differences = [(SYNC_REASONS[row["reason"]], row["key"]) for row in rows if "reason" in row]
        self.check_differences(job, differences, {key for _, key in differences})

    def check_job(self, job: Job) -> None:
        try:
            if job.kind == "ls":
                self.check_listing(job)
            else:
                self.check_sync(job)
        except (OSError, ValueError, KeyError) as error:
            job.errors.append(f"{job.kind} has no result ({error}): {Path(f'{job.output_path}.log').read_text(encoding='utf-8')[-300:]}")

    def run_jobs(self) -> tuple[list[Job], dict[str, Any]]:
        """Also returns the figures of the writer and of TMPDIR."""
        options, anchor_keys = self.options, self.fetch_anchor_keys()
        share = ["--client-index", options.client_index, "--client-count", options.client_count, "--start-at", options.start_at]
        writer_command = self.build_command(
            "bench", "wave", "--bucket", options.bucket, "--json", *share, "--listers", options.client_count, "--min-pause=1s", "--max-pause=1s",
            "--duration", f"{options.write_seconds}s", "--writes-per-second", options.writes_per_second,
        )
        with subprocess.Popen(writer_command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True) as writer:
            with ThreadPoolExecutor(options.jobs + RENAMED_OBJECT_COUNT + 2) as executor:
                writer_output = executor.submit(writer.communicate)
                time.sleep(max(0, options.start_at - time.time()))
                for _ in range(RENAMED_OBJECT_COUNT):
                    executor.submit(self.rename_object, anchor_keys)
                used_bytes = executor.submit(self.measure_used_bytes)
                try:
                    time.sleep(2)  # Each renamed object gets its first name.
                    jobs = list(executor.map(self.run_job, range(options.jobs)))
                finally:
                    self.is_stopped.set()
                outlasts_jobs = time.time() < options.start_at + options.write_seconds
        report, log = writer_output.result()
        if not report:
            sys.exit(f"the writer failed: {log}")
        writes = json.loads(report)["results"][0]
        figures = {name: round(writes["summary"].get(name, 0), 2) for name in ("offered_writes", "acknowledged_percent", "write_p99_ms", "violations")}
        figures["write_failures"] = writes.get("write_failures", {})
        return jobs, figures | {"writes_outlast_jobs": outlasts_jobs, "peak_tmpdir_mib": used_bytes.result() // MEBIBYTE}


def summarize_jobs(jobs: list[Job]) -> dict[str, float]:
    seconds = [job.end - job.start for job in jobs]
    return {
        "slowest_seconds": round(max(seconds), 1),
        "median_seconds": round(statistics.median(seconds), 1),
        "mean_cpu_seconds": round(statistics.mean(job.cpu_seconds for job in jobs), 2),
        "peak_mib": round(max(job.peak_mebibytes for job in jobs)),
    }


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--endpoints", required=True, help="as for shardwalk")
    parser.add_argument("--program", default="shardwalk")
    parser.add_argument("--bucket", default="bench", help="that is written and listed")
    parser.add_argument("--mirror", default="copy", help="that the jobs compare it with")
    parser.add_argument("--jobs", type=int, default=200, help="jobs at once on this machine")
    parser.add_argument("--kinds", nargs="+", choices=("ls", "sync"), default=["ls", "sync"], help="of the jobs, in turn")
    parser.add_argument("--writes-per-second", type=float, default=3000, help="over all machines")
    parser.add_argument("--write-seconds", type=int, default=120, help="must outlast the jobs")
    parser.add_argument("--client-index", type=int, default=0, help="of this machine")
    parser.add_argument("--client-count", type=int, default=1)
    parser.add_argument("--start-at", type=int, default=int(time.time()) + 15, help="Unix time at which the writes begin")
    options = parser.parse_args()
    if options.mirror == options.bucket:
        parser.error(f"--mirror {options.mirror!r} must differ from --bucket, because the answers are compared with a bucket that does not change")
    with tempfile.TemporaryDirectory() as directory:
        benchmark = Benchmark(options, Path(directory))
        jobs, figures = benchmark.run_jobs()
        figures |= {kind: summarize_jobs([job for job in jobs if job.kind == kind]) for kind in options.kinds[: len(jobs)]}
        print("checking the answers after", json.dumps(figures), file=sys.stderr)
        benchmark.read_expected_answer()
        with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as executor:
            list(executor.map(benchmark.check_job, jobs))
    exact_count, wrong_count = sum(job.inexact_reason is None and not job.errors for job in jobs), sum(bool(job.errors) for job in jobs)
    result = {"jobs": len(jobs), "exact": exact_count, "wrong": wrong_count, "objects": benchmark.object_count}
    result |= {"differences": len(benchmark.expected_differences), "renames": len(benchmark.lifetimes)}
    print(json.dumps(result | figures))
    for reason in {job.inexact_reason for job in jobs} - {None}:
        print("not exact:", reason, file=sys.stderr)
    for error in [error for job in jobs for error in job.errors][:3]:
        print("wrong:", error, file=sys.stderr)
    return int(exact_count < len(jobs) or figures["violations"] > 0 or not figures["writes_outlast_jobs"])


if __name__ == "__main__":
    sys.exit(main())
