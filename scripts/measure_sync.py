#!/usr/bin/env python3
"""Measures `shardwalk sync` beside rclone, s5cmd and mc on the same cores, and checks every result.

It starts two local clusters on the other cores. It needs Linux, GNU time, boto3, and shardwalk and the peers in PATH.
The result is a Markdown table on standard output. The exit status is 1 if a result of shardwalk is wrong.
"""

import argparse
import contextlib
import hashlib
import json
import os
import random
import shutil
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import boto3
from botocore.config import Config

MEBIBYTE = 1 << 20
CHANGED_FRACTION = 0.001
TIMEOUT_EXIT_STATUS = 124
STATE_NAME = ".shardwalk"
TOOLS = ("shardwalk", "rclone", "s5cmd", "mc")
SCENARIOS = ("small", "large", "incremental")
ROUTES = {"within": "within a cluster", "between": "between clusters", "download": "to a directory", "upload": "from a directory"}


@dataclass
class Cluster:
    name: str
    endpoints: list[str]
    access_key: str
    secret_key: str
    client: Any
    node_pids: list[int]

    def read_cpu_seconds(self) -> float:
        statistics = [Path(f"/proc/{pid}/stat").read_text(encoding="utf-8").rpartition(")")[2].split() for pid in self.node_pids]
        return sum(int(fields[11]) + int(fields[12]) for fields in statistics) / os.sysconf("SC_CLK_TCK")

    def get_flags(self, side: str = "") -> list[str]:
        return [f"--{side}profile", self.name, f"--{side}endpoints", ",".join(self.endpoints)]


@dataclass
class Bucket:
    cluster: Cluster
    name: str


Location = Bucket | Path


@dataclass
class Usage:
    wall_seconds: float
    cpu_seconds: float
    peak_mebibytes: float
    exit_status: int


def run_shardwalk(*arguments: str) -> str:
    return subprocess.run(["shardwalk", *arguments], check=True, stdout=subprocess.PIPE, text=True).stdout


@contextlib.contextmanager
def start_cluster(name: str, directory: Path, base_port: int, node_count: int) -> Iterator[Cluster]:
    command = ["shardwalk", "dev", "--data-dir", str(directory), "--base-port", str(base_port), "--nodes", str(node_count)]
    with subprocess.Popen(command, stdout=subprocess.DEVNULL) as process:
        try:
            while not (directory / "dev.json").exists():
                if process.poll() is not None:
                    sys.exit(f"the cluster in {directory} did not start")
                time.sleep(0.1)
            info = json.loads((directory / "dev.json").read_text())
            endpoints = [node["endpoint"] for node in info["nodes"]]
            keys = {"aws_access_key_id": info["access_key"], "aws_secret_access_key": info["secret_key"]}
            client = boto3.client("s3", endpoint_url=endpoints[0], config=Config(max_pool_connections=32), **keys)
            with open(os.environ["AWS_SHARED_CREDENTIALS_FILE"], "a", encoding="utf-8") as credentials:
                credentials.write(f"[{name}]\n" + "".join(f"{key} = {value}\n" for key, value in keys.items()))
            remote = {"TYPE": "s3", "PROVIDER": "Other", "ENDPOINT": endpoints[0], "NO_CHECK_BUCKET": "true"}
            remote |= {"ACCESS_KEY_ID": info["access_key"], "SECRET_ACCESS_KEY": info["secret_key"], "LIST_VERSION": "2"}
            os.environ.update({f"RCLONE_CONFIG_{name.upper()}_{key}": value for key, value in remote.items()})
            os.environ[f"MC_HOST_{name}"] = endpoints[0].replace("//", f"//{info['access_key']}:{info['secret_key']}@")
            yield Cluster(name, endpoints, info["access_key"], info["secret_key"], client, [node["pid"] for node in info["nodes"]])
        finally:
            process.terminate()


def build_command(tool: str, source: Location, destination: Location, is_large: bool) -> list[str] | None:
    """Returns a sync with deletes, or None if the tool cannot do it. Every tool uses one node of each cluster."""
    sides = {"source-": source, "destination-": destination}
    buckets = {side: location for side, location in sides.items() if isinstance(location, Bucket)}

    def format_sides(template: str) -> list[str]:
        return [template.format(side.cluster.name, side.name) if isinstance(side, Bucket) else f"{side}/" for side in sides.values()]

    if tool == "shardwalk":
        flags = []
        for side, bucket in buckets.items():
            flags += [f"--{side}profile", bucket.cluster.name, f"--{side}endpoints", bucket.cluster.endpoints[0]]
        return ["shardwalk", "sync", "--delete", *flags, *format_sides("s3://{1}")]
    if tool == "rclone":
        tuning = ["--transfers=8", "--s3-chunk-size=16M", "--s3-upload-concurrency=8"] if is_large else ["--transfers=64"]
        # Without --checksum, rclone sends a HEAD for each object. With it, it would hash every file of a directory.
        comparison = ["--checksum"] if len(buckets) == 2 else ["--update", "--use-server-modtime"]
        return ["rclone", "sync", "--checkers=32", "--fast-list", "--s3-no-head", *comparison, *tuning, *format_sides("{}:{}")]
    if tool == "mc":
        return ["mc", "mirror", "--quiet", "--overwrite", "--remove", *format_sides("{}/{}")]
    cluster, *others = (bucket.cluster for bucket in buckets.values())
    if others and others[0] is not cluster:
        return None
    source_url, destination_url = format_sides("s3://{1}/")
    pattern = source_url + "*" if isinstance(source, Bucket) else source_url
    connection = ["--profile", cluster.name, "--endpoint-url", cluster.endpoints[0]]
    return ["s5cmd", "--log=error", "--numworkers=64", *connection, "sync", "--delete", pattern, destination_url]


def measure_command(command: list[str], cores: list[int], timeout_seconds: int) -> Usage:
    # A child of this process would inherit its peak memory, so a small program starts the command.
    with tempfile.NamedTemporaryFile("r") as report:
        timed = ["taskset", "--cpu-list", ",".join(map(str, cores)), "time", "--quiet", "--format=%e %U %S %M", "--output", report.name]
        exit_status = subprocess.run([*timed, "timeout", str(timeout_seconds), *command], stdout=subprocess.DEVNULL, check=False).returncode
        wall_seconds, user_seconds, system_seconds, peak_kibibytes = map(float, report.read().split())
    return Usage(wall_seconds, user_seconds + system_seconds, peak_kibibytes / 1024, exit_status)


def list_bucket(bucket: Bucket) -> Iterator[tuple[str, int, str]]:
    """Yields each key, which must need no quotes, with its size and ETag."""
    with subprocess.Popen(["shardwalk", "ls", f"s3://{bucket.name}", *bucket.cluster.get_flags()], stdout=subprocess.PIPE, text=True) as process:
        for line in process.stdout:
            key, size, etag, _ = line.split("\t")
            yield key, int(size), etag
    if process.returncode != 0:
        sys.exit(f"the listing of {bucket.name} failed")


def hash_object(key: str, etag: str) -> int:
    return int.from_bytes(hashlib.md5(f"{key} {etag}".encode()).digest())


def hash_content(key: str, content: Any) -> int:
    digest = hashlib.md5()
    with content:
        while chunk := content.read(1 << 16):
            digest.update(chunk)
    return hash_object(key, digest.hexdigest())


def hash_files(root: Path, name: str) -> list[int]:
    paths = [f"{parent}/{file}" for parent, _, files in os.walk(root / name) for file in files] if (root / name).is_dir() else [f"{root}/{name}"]
    return [hash_content(path.removeprefix(f"{root}/"), open(path, "rb", buffering=0)) for path in paths]  # noqa: SIM115


def compute_digest(location: Location) -> tuple[int, int]:
    """Returns the number of objects and the sum of a hash of each one's name and MD5."""
    if isinstance(location, Path):
        names = [name for name in os.listdir(location) if name != STATE_NAME]
        with ProcessPoolExecutor(8) as processes:
            hashes = [value for values in processes.map(hash_files, [location] * len(names), names) for value in values]
        return len(hashes), sum(hashes)
    hashes, multipart_keys = [], []
    for key, _, etag in list_bucket(location):
        if "-" in etag:
            multipart_keys.append(key)
        else:
            hashes.append(hash_object(key, etag))
    with ThreadPoolExecutor(8) as threads:
        hashes += threads.map(lambda key: hash_content(key, location.cluster.client.get_object(Bucket=location.name, Key=key)["Body"]), multipart_keys)
    return len(hashes), sum(hashes)


def change_objects(location: Location, rows: list[tuple[str, int, str]]) -> None:
    """Adds, overwrites and deletes equally many objects. An overwrite has another size, so that no peer misses it."""

    def change_object(index: int) -> None:
        key = rows[index][0] + (".new" if index % 3 == 0 else "")
        content = None if index % 3 == 2 else os.urandom(rows[index][1] + 1)
        if isinstance(location, Path) and content is None:
            (location / key).unlink()
        elif isinstance(location, Path):
            (location / key).write_bytes(content)
        elif content is None:
            location.cluster.client.delete_object(Bucket=location.name, Key=key)
        else:
            location.cluster.client.put_object(Bucket=location.name, Key=key, Body=content)

    with ThreadPoolExecutor(16) as pool:
        list(pool.map(change_object, range(len(rows))))
    time.sleep(2)  # A sync by time needs the changes to be older than its copies.


class Benchmark:
    def __init__(self, options: argparse.Namespace, directory: Path, client_cores: list[int], first: Cluster, second: Cluster) -> None:
        self.options, self.directory, self.client_cores, self.first, self.second = options, directory, client_cores, first, second
        self.location_count, self.seed = 0, random.getrandbits(32)
        self.is_correct = True

    def create_location(self, cluster: Cluster | None) -> Location:
        self.location_count += 1
        name = f"location-{self.location_count}"
        if cluster is None:
            (self.directory / name).mkdir()
            return self.directory / name
        cluster.client.create_bucket(Bucket=name)
        return Bucket(cluster, name)

    def discard_location(self, location: Location) -> None:
        if isinstance(location, Path):
            shutil.rmtree(location)
        else:
            self.run_sync(self.create_location(None), location, "--max-delete=100%")

    def run_sync(self, source: Location, destination: Location, *flags: str) -> None:
        subprocess.run([*build_command("shardwalk", source, destination, is_large=False), *flags], check=True)

    def load_bucket(self, object_count: int, cluster: Cluster) -> Bucket:
        """Every bucket of one size has the same objects."""
        bucket = self.create_location(cluster)
        run_shardwalk("bench", "load", "--bucket", bucket.name, "--objects", str(object_count), "--seed", str(self.seed), *cluster.get_flags())
        return bucket

    def measure_tool(self, title: str, tool: str, source: Location, destination: Location, expected: tuple[int, int]) -> None:
        command = build_command(tool, source, destination, is_large="large" in title)
        if command is None:
            return
        earlier_node_seconds = self.first.read_cpu_seconds() + self.second.read_cpu_seconds()
        usage = measure_command(command, self.client_cores, 0 if tool == "shardwalk" else self.options.peer_timeout)
        node_seconds = self.first.read_cpu_seconds() + self.second.read_cpu_seconds() - earlier_node_seconds
        is_correct = usage.exit_status == 0 and compute_digest(destination) == expected
        self.is_correct = self.is_correct and (is_correct or tool != "shardwalk")
        figures = f"{usage.wall_seconds:.2f} | {usage.cpu_seconds:.2f} | {usage.peak_mebibytes:.0f} | {node_seconds:.1f}"
        result = "correct" if is_correct else "timeout" if usage.exit_status == TIMEOUT_EXIT_STATUS else "WRONG"
        print(f"| {title} | {expected[0]} | {tool} | {figures} | {result} |", flush=True)

    def wait_for_free_space(self, free_bytes: int) -> None:
        """The nodes remove deleted objects in the background, which would disturb the next run."""
        deadline = time.monotonic() + 6
        while shutil.disk_usage(self.directory).free < free_bytes - 512 * MEBIBYTE and time.monotonic() < deadline:
            time.sleep(0.2)

    def measure_copies(self, size_name: str, bucket: Bucket, files: Path) -> None:
        expected = compute_digest(bucket)
        sides = {"within": (bucket, self.first), "between": (bucket, self.second), "download": (bucket, None), "upload": (files, self.first)}
        for route in self.options.routes:
            source, cluster = sides[route]
            for tool in self.options.tools * self.options.repeats:
                destination, free_bytes = self.create_location(cluster), shutil.disk_usage(self.directory).free
                self.measure_tool(f"copy of {size_name} objects {ROUTES[route]}", tool, source, destination, expected)
                self.discard_location(destination)
                self.wait_for_free_space(free_bytes)
        self.discard_location(bucket)
        self.discard_location(files)

    def measure_small(self) -> None:
        bucket, files = self.load_bucket(self.options.copy_objects, self.first), self.create_location(None)
        self.run_sync(bucket, files)
        shutil.rmtree(files / STATE_NAME)
        self.measure_copies("small", bucket, files)

    def measure_large(self) -> None:
        bucket, files = self.create_location(self.first), self.create_location(None)
        cluster, checksums = self.first, "when_required" if self.options.no_checksums else "when_supported"
        client = boto3.client(
            "s3", endpoint_url=cluster.endpoints[0], aws_access_key_id=cluster.access_key, aws_secret_access_key=cluster.secret_key,
            config=Config(max_pool_connections=80, request_checksum_calculation=checksums),
        )

        def create_object(index: int) -> None:
            path = files / f"sample-{index}.bam"
            path.write_bytes(os.urandom(self.options.large_mebibytes * MEBIBYTE))
            client.upload_file(str(path), bucket.name, path.name)

        with ThreadPoolExecutor(8) as pool:
            list(pool.map(create_object, range(self.options.large_objects)))
        time.sleep(2)  # A sync waits until its source's objects are 1.25 s old.
        self.measure_copies("large", bucket, files)

    def measure_incremental(self) -> None:
        bucket, files = self.load_bucket(self.options.objects, self.first), self.create_location(None)
        clusters = {"within": self.first, "between": self.second}
        sides = {name: (bucket, self.load_bucket(self.options.objects, clusters[name])) for name in clusters if name in self.options.routes}
        sides |= {"download": (bucket, files), "upload": (files, bucket)}
        for route_name in self.options.routes:
            route, (source, destination) = ROUTES[route_name], sides[route_name]
            if files in (source, destination):
                self.run_sync(bucket, files, "--concurrency=256")
                shutil.rmtree(files / STATE_NAME)
            self.measure_tool(f"sync of equal sides without state {route}", "shardwalk", source, destination, compute_digest(source))
            for tool in self.options.tools * self.options.repeats:
                change_objects(source, [row for row in list_bucket(bucket) if random.random() < CHANGED_FRACTION])
                hides_state = destination is files and tool != "shardwalk"  # A peer would delete it.
                if hides_state:
                    (files / STATE_NAME).rename(self.directory / STATE_NAME)
                self.measure_tool(f"sync of 0.1% {route}", tool, source, destination, compute_digest(source))
                if hides_state:
                    (self.directory / STATE_NAME).rename(files / STATE_NAME)
                self.run_sync(source, destination)  # It records what a peer has copied.


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--objects", type=int, default=2_000_000, help="objects of the incremental syncs")
    parser.add_argument("--copy-objects", type=int, default=100_000, help="objects of the copies of small objects")
    parser.add_argument("--large-objects", type=int, default=8, help="objects of the copies of large objects")
    parser.add_argument("--large-mebibytes", type=int, default=512, help="size of each large object")
    parser.add_argument("--no-checksums", action="store_true", help="upload the large objects without boto3's default CRC32")
    parser.add_argument("--client-cores", type=int, default=4, help="cores of the measured program")
    parser.add_argument("--nodes", type=int, default=4, help="nodes of each cluster")
    parser.add_argument("--base-port", type=int, default=21000, help="first port of the clusters")
    parser.add_argument("--repeats", type=int, default=1, help="runs of each tool, which alternate")
    parser.add_argument("--tools", nargs="+", choices=TOOLS, default=list(TOOLS), help="programs to measure")
    parser.add_argument("--scenarios", nargs="+", choices=SCENARIOS, default=list(SCENARIOS), help="what to measure")
    parser.add_argument("--routes", nargs="+", choices=ROUTES, default=list(ROUTES), help="what to copy between")
    parser.add_argument("--peer-timeout", type=int, default=600, help="seconds after which a peer is stopped")
    options = parser.parse_args()
    cores = sorted(os.sched_getaffinity(0))
    if len(cores) <= options.client_cores:
        parser.error(f"--client-cores {options.client_cores} leaves none of the {len(cores)} cores to the clusters")
    os.sched_setaffinity(0, cores[options.client_cores :])
    with contextlib.ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        for name in [name for name in os.environ if name.startswith(("AWS_", "XDG_"))]:
            del os.environ[name]
        os.environ.update(HOME=str(directory), AWS_SHARED_CREDENTIALS_FILE=str(directory / "credentials"))
        os.environ.update(AWS_REGION="us-east-1", AWS_EC2_METADATA_DISABLED="true", RCLONE_CONFIG=os.devnull)
        first, second = (
            stack.enter_context(start_cluster(name, directory / name, options.base_port + index * (3 * options.nodes + 1), options.nodes))
            for index, name in enumerate(("first", "second"))
        )
        benchmark = Benchmark(options, directory, cores[: options.client_cores], first, second)
        print("| scenario | objects | tool | wall, s | CPU, s | peak memory, MiB | CPU of the nodes, s | result |\n" + "| --- " * 8 + "|", flush=True)
        for scenario in options.scenarios:
            getattr(benchmark, f"measure_{scenario}")()
    sys.exit(0 if benchmark.is_correct else 1)


if __name__ == "__main__":
    main()
