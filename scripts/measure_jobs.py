#!/usr/bin/env python3
"""Runs many `shardwalk ls` at once under writes and renames, and checks each exact pass against the recorded renames.

The cluster is a running `shardwalk dev` after `shardwalk bench load`. The renamed objects are deleted at the end.
It needs boto3. The exit status is 1 if a pass fails, or if no instant of the history has the keys of an exact pass.
"""

import argparse
import json
import math
import random
import subprocess
import sys
import tempfile
import threading
import time
import uuid
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import boto3
from botocore.config import Config
from botocore.exceptions import BotoCoreError, ClientError

BUCKET = "bench"
RENAMED_OBJECT_COUNT = 4
KEY_MARKER = f"/moved-{uuid.uuid4().hex[:8]}-"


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
class RecordedPass:
    start: float
    end: float
    reason: str | None
    change_count: int
    undecided_count: int
    present_keys: set[str]
    undecided_keys: set[str]

    def matches_history(self, lifetimes: dict[str, KeyLifetime]) -> bool:
        calls = [instant for lifetime in lifetimes.values() for instant in (lifetime.put_call, lifetime.delete_call)]
        instants = [instant for instant in [self.start, *calls] if self.start <= instant <= self.end]
        for key in sorted(lifetimes, key=lambda key: key not in self.present_keys):
            if key not in self.present_keys & self.undecided_keys:
                instants = [instant for instant in instants if lifetimes[key].allows_state(key in self.present_keys, instant)]
        return bool(instants) and all(lifetimes[key].delete_return >= self.start for key in self.present_keys)


def rename_object(client: Any, lifetimes: dict[str, KeyLifetime], is_stopped: threading.Event) -> None:
    previous_key = None
    while not is_stopped.is_set():
        key = f"p{random.randrange(1000):03}{KEY_MARKER}{uuid.uuid4().hex}"
        lifetimes[key] = KeyLifetime(time.monotonic())
        try:
            client.put_object(Bucket=BUCKET, Key=key, Body=b"content")
            lifetimes[key].put_return = time.monotonic()
            deleted_key, previous_key = previous_key, key
            if deleted_key:
                lifetimes[deleted_key].delete_call = time.monotonic()
                client.delete_object(Bucket=BUCKET, Key=deleted_key)
                lifetimes[deleted_key].delete_return = time.monotonic()
        except (BotoCoreError, ClientError):
            time.sleep(0.1)  # A failed write may take effect at any later time, so it gets no return time.
    client.delete_object(Bucket=BUCKET, Key=previous_key)


def run_pass(command: list[str], scope_path: Path) -> RecordedPass:
    start = time.monotonic()
    with subprocess.Popen([*command, "--scope", str(scope_path)], stdout=subprocess.PIPE) as lister:
        rows = subprocess.run(["grep", "--fixed-strings", KEY_MARKER], stdin=lister.stdout, capture_output=True, text=True, check=False).stdout
    end = time.monotonic()
    if lister.returncode != 0:
        raise subprocess.CalledProcessError(lister.returncode, command)
    scope = json.loads(scope_path.read_text())
    changes = scope.get("changes", [])
    present_keys = {row.split("\t")[0] for row in rows.splitlines()}
    present_keys |= {change["key"] for change in changes if "etag" in change and KEY_MARKER in change["key"]}
    present_keys -= {change["key"] for change in changes if change.get("deleted")}
    undecided_keys = {change["key"] for change in changes if change.get("undecided")}
    return RecordedPass(start, end, scope.get("reason"), len(changes), len(undecided_keys), present_keys, undecided_keys)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("dev_directory", type=Path)
    parser.add_argument("--program", default="shardwalk")
    parser.add_argument("--jobs", type=int, default=50, help="passes at once")
    parser.add_argument("--passes", type=int, help="passes in all (default --jobs)")
    parser.add_argument("--writes-per-second", default="3000")
    parser.add_argument("--write-duration", default="60s", help="must outlast the passes")
    options = parser.parse_args()
    info = json.loads((options.dev_directory / "dev.json").read_text())
    client = boto3.client(
        "s3", endpoint_url=info["nodes"][0]["endpoint"], region_name=info["region"], config=Config(retries={"total_max_attempts": 1}),
        aws_access_key_id=info["access_key"], aws_secret_access_key=info["secret_key"],
    )
    connection = ["--dev-dir", str(options.dev_directory)]
    writer = subprocess.Popen([
        options.program, "bench", "wave", *connection, "--listers", "1", "--min-pause", "1s", "--max-pause", "1s",
        "--duration", options.write_duration, "--writes-per-second", options.writes_per_second,
    ])
    lifetimes: dict[str, KeyLifetime] = {}
    is_stopped = threading.Event()
    with writer, tempfile.TemporaryDirectory() as directory, ThreadPoolExecutor(options.jobs + RENAMED_OBJECT_COUNT) as executor:
        for _ in range(RENAMED_OBJECT_COUNT):
            executor.submit(rename_object, client, lifetimes, is_stopped)
        time.sleep(5)  # The writer starts.
        command = [options.program, "ls", f"s3://{BUCKET}", *connection]
        try:
            passes = list(executor.map(lambda index: run_pass(command, Path(directory, str(index))), range(options.passes or options.jobs)))
        finally:
            is_stopped.set()
        if writer.poll() is not None:
            print("the writes ended before the passes; raise --write-duration", file=sys.stderr)
    exact_passes = [recorded for recorded in passes if recorded.reason is None]
    wrong_count = sum(not recorded.matches_history(lifetimes) for recorded in exact_passes)
    print(f"{len(exact_passes)} of {len(passes)} passes exact, {wrong_count} wrong; {len(lifetimes)} renames")
    print(f"slowest pass {max(recorded.end - recorded.start for recorded in passes):.1f} s; "
          f"at most {max(recorded.change_count for recorded in passes)} changed and {max(recorded.undecided_count for recorded in passes)} undecided keys")
    for reason in {recorded.reason for recorded in passes} - {None}:
        print("not exact:", reason)
    return int(wrong_count > 0)


if __name__ == "__main__":
    sys.exit(main())
