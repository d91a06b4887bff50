#!/usr/bin/env python3
"""Times the rebuild of one node's emptied disks on a local cluster, with each executable in turn.

Each rebuilt shard file must equal the one that was deleted. At the end, every object is read without the nodes of `parity` other disks.
Each run prints one line of JSON. It needs Linux, and no Python package. Example:

    go test -c ./internal/cluster/rpc
    taskset -c 3 scripts/measure_rebuild.py ./old ./new --node-cores 0-2 --rpc-test ./rpc.test --directory /dev/shm
"""

import argparse
import contextlib
import hashlib
import json
import os
import random
import re
import shutil
import signal
import statistics
import subprocess
import sys
import tempfile
import threading
import time
import urllib.request
import zlib
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "test" / "reproductions"))
from harness.dev_cluster import Response, send_request

MEBIBYTE = 1 << 20
POLL_INTERVAL_SECONDS = 0.05
REFERENCE_SECONDS = 5
CLIENT_THREAD_COUNT = 4


def wait_until(condition: Callable[[], bool], timeout_seconds: float = 900) -> None:
    deadline = time.monotonic() + timeout_seconds
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"the condition was not met within {timeout_seconds} s")
        time.sleep(POLL_INTERVAL_SECONDS)


def read_process_field(pid: int, file_name: str, pattern: str) -> str:
    with contextlib.suppress(FileNotFoundError, ProcessLookupError):
        if match := re.search(pattern, Path(f"/proc/{pid}/{file_name}").read_text()):
            return match[1]
    return ""


class Cluster:
    """One run of `shardwalk dev` on a data directory, which outlasts it."""

    def __init__(self, executable: str, directory: Path, options: argparse.Namespace, cores: str | None = None) -> None:
        self.prefix, info_path = ["taskset", "--cpu-list", cores or options.node_cores], directory / "dev.json"
        flags = [f"--nodes={options.nodes}", f"--set-size={options.set_size}", f"--parity={options.parity}"]
        flags += [f"--disks-per-node={options.disks_per_node}", f"--base-port={options.base_port}"]
        info_path.unlink(missing_ok=True)
        self.processes = [self.start_process([executable, "dev", f"--data-dir={directory}", *flags])]
        wait_until(lambda: info_path.exists() or self.processes[0].poll() is not None)
        self.info, self.executable, self.base_port = json.loads(info_path.read_text()), executable, options.base_port
        self.pids = [node["pid"] for node in self.info["nodes"]]

    def start_process(self, command: list[str]) -> subprocess.Popen[bytes]:
        return subprocess.Popen(self.prefix + command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)

    def close(self) -> None:
        for process in reversed(self.processes):
            process.terminate()
            process.wait()

    def stop_node(self, index: int) -> None:
        os.kill(self.pids[index], signal.SIGTERM)
        wait_until(lambda: read_process_field(self.pids[index], "status", r"State:\s+(\w)") in ("", "Z"))

    def start_node(self, index: int) -> None:
        self.processes.append(self.start_process([self.executable, *self.info["nodes"][index]["command"][1:]]))
        self.pids[index] = self.processes[-1].pid

    def send_request(self, index: int, method: str, path: str, *arguments: Any) -> Response:
        response = send_request(self.base_port + index, (self.info["access_key"], self.info["secret_key"]), method, path, *arguments)
        if response.status != 200:
            raise RuntimeError(f"{method} {path}: status={response.status}, body={response.body!r}")
        return response

    def is_ready(self, index: int) -> bool:
        with contextlib.suppress(OSError), urllib.request.urlopen(self.info["nodes"][index]["endpoint"] + "/-/ready"):
            return True
        return False

    def read_cpu_seconds(self) -> float:
        fields = [read_process_field(pid, "stat", r"\) (.*)").split() for pid in self.pids]
        return sum(int(values[11]) + int(values[12]) for values in fields if values) / os.sysconf("SC_CLK_TCK")

    def read_peak_mebibytes(self, index: int) -> int:
        return int(read_process_field(self.pids[index], "status", r"VmHWM:\s+(\d+)")) >> 10

    def read_written_bytes(self, index: int) -> int:
        """The count includes what the node writes to sockets, which is little for a node without clients that rebuilds all its disks."""
        return int(read_process_field(self.pids[index], "io", r"wchar: (\d+)") or 0)

    def list_disks(self, index: int) -> list[Path]:
        return [Path(disk["path"]) for disk in self.info["nodes"][index]["disks"]]

    def hash_shard_files(self, index: int) -> set[tuple[int, int]]:
        """Returns sizes and checksums without paths, because the files of a completed upload also have the names of its parts for a while."""
        paths = [path for disk in self.list_disks(index) for path in disk.glob("**/shardwalk-shards/*/*")]
        return {(path.stat().st_size, zlib.crc32(path.read_bytes())) for path in paths}


def put_object(cluster: Cluster, index: int, body: bytes, part_bytes: int) -> None:
    node, path = index % len(cluster.pids), f"/data/{index}"
    if not part_bytes:
        cluster.send_request(node, "PUT", path, (), body)
        return
    upload_id = re.findall(r"<UploadId>(.*)</UploadId>", cluster.send_request(node, "POST", path, [("uploads", "")]).body.decode())[0]
    parts = ""
    for number, offset in enumerate(range(0, len(body), part_bytes), 1):
        query = [("partNumber", str(number)), ("uploadId", upload_id)]
        etag = cluster.send_request(node, "PUT", path, query, body[offset : offset + part_bytes]).headers["ETag"]
        parts += f"<Part><PartNumber>{number}</PartNumber><ETag>{etag}</ETag></Part>"
    cluster.send_request(node, "POST", path, [("uploadId", upload_id)], f"<CompleteMultipartUpload>{parts}</CompleteMultipartUpload>".encode())


def load_objects(cluster: Cluster, options: argparse.Namespace) -> list[bytes]:
    """Returns the digest of each object. Each is a rotation of the same random bytes."""
    content = os.urandom(int(options.object_mebibytes * MEBIBYTE))

    def load_object(index: int) -> bytes:
        offset = random.randrange(len(content))
        body = content[offset:] + content[:offset]
        put_object(cluster, index, body, options.part_mebibytes * MEBIBYTE)
        return hashlib.sha256(body).digest()

    cluster.send_request(0, "PUT", "/data")
    with ThreadPoolExecutor(len(os.sched_getaffinity(0)) + 1) as pool:
        return list(pool.map(load_object, range(options.object_count)))


def check_object(cluster: Cluster, node: int, digests: list[bytes], index: int) -> None:
    if hashlib.sha256(cluster.send_request(node, "GET", f"/data/{index}").body).digest() != digests[index]:
        raise RuntimeError(f"object {index} differs from its upload")


@contextlib.contextmanager
def measure_clients(cluster: Cluster, digests: list[bytes], kind: str, result: dict[str, Any]) -> Iterator[None]:
    """Sends requests of kind in a closed loop, and adds their rate and latency to result."""
    is_stopped, start_time, body = threading.Event(), time.monotonic(), os.urandom(1024)
    send = {
        "get": lambda node: check_object(cluster, node, digests, random.randrange(len(digests))),
        "put": lambda node: cluster.send_request(node, "PUT", f"/data/small-{random.randrange(1000)}", (), body),
        "page": lambda node: cluster.send_request(node, "GET", "/data", [("list-type", "2")]),
    }[kind]

    def run_client(node: int) -> list[float]:
        latencies = []
        while not is_stopped.is_set():
            call_time = time.monotonic()
            send(node)
            latencies.append(1000 * (time.monotonic() - call_time))
        return latencies

    with ThreadPoolExecutor(CLIENT_THREAD_COUNT) as pool:
        clients = [pool.submit(run_client, node) for node in range(CLIENT_THREAD_COUNT)]
        try:
            yield
        finally:
            is_stopped.set()
        latencies = [latency for client in clients for latency in client.result()]
    percentiles = statistics.quantiles(latencies, n=100)
    result.update(rate=round(len(latencies) / (time.monotonic() - start_time), 1), p50_ms=round(percentiles[49], 1), p99_ms=round(percentiles[98], 1))


def measure_rebuild(cluster: Cluster, digests: list[bytes], client_kind: str | None) -> dict[str, Any]:
    victim, result = len(cluster.pids) - 1, {}
    if client_kind:
        with measure_clients(cluster, digests, client_kind, result.setdefault("clients_before", {})):
            time.sleep(REFERENCE_SECONDS)
    cluster.stop_node(victim)
    expected_files = cluster.hash_shard_files(victim)
    for disk in cluster.list_disks(victim):
        shutil.rmtree(disk)
        disk.mkdir(mode=0o700)
    byte_count, samples = sum(size for size, _ in expected_files), []
    with contextlib.ExitStack() as stack:
        if client_kind:
            stack.enter_context(measure_clients(cluster, digests, client_kind, result.setdefault("clients_during", {})))
        start_time, start_cpu_seconds = time.monotonic(), cluster.read_cpu_seconds()
        cluster.start_node(victim)

        def sample_progress() -> bool:
            samples.append((time.monotonic() - start_time, cluster.read_written_bytes(victim)))
            return cluster.is_ready(victim)

        wait_until(sample_progress)
        seconds, cpu_seconds = time.monotonic() - start_time, cluster.read_cpu_seconds() - start_cpu_seconds
    if (actual_files := cluster.hash_shard_files(victim)) != expected_files:
        # An upload to overloaded nodes can leave an abandoned file, which is not rebuilt.
        absent, added = expected_files - actual_files, actual_files - expected_files
        raise RuntimeError(f"the rebuilt shard files differ from the deleted ones: {absent=}, {added=}")
    first, last = (next(sample for sample in samples if sample[1] >= share * samples[-1][1]) for share in (0.1, 0.9))
    return {
        "mebibytes": byte_count >> 20,
        "seconds": round(seconds, 2),
        "mebibytes_per_second": round(byte_count / MEBIBYTE / seconds, 1),
        "seconds_to_10_and_90_percent": [round(first[0], 2), round(last[0], 2)],
        "steady_mebibytes_per_second": round((last[1] - first[1]) / samples[-1][1] * byte_count / MEBIBYTE / max(last[0] - first[0], 1e-3), 1),
        "cpu_seconds": round(cpu_seconds, 1),
        "peak_memory_mebibytes": [cluster.read_peak_mebibytes(victim), max(map(cluster.read_peak_mebibytes, range(victim)))],
        **result,
    }


def measure_limit(options: argparse.Namespace) -> int:
    """Returns the MiB a second that the nodes' cores send and receive over TLS, divided by k."""
    command = ["taskset", "--cpu-list", options.node_cores, options.rpc_test, "-test.run=^$", "-test.bench=BlockReads"]
    megabytes_per_second = float(re.findall(r"([\d.]+) MB/s", subprocess.check_output(command, text=True))[0])
    return round(megabytes_per_second * 1e6 / MEBIBYTE / (options.set_size - options.parity))


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("executables", nargs="+")
    parser.add_argument("--node-cores", required=True, help="the cores that all nodes share, as for taskset")
    parser.add_argument("--setup-cores", help="their cores during the upload and the last check, which are not timed")
    parser.add_argument("--directory", help="the parent of the temporary data directory")
    parser.add_argument("--rpc-test", help="the test executable of internal/cluster/rpc, which measures the limit between the runs")
    parser.add_argument("--object-mebibytes", type=float, default=16)
    parser.add_argument("--clients", choices=["get", "put", "page"], help="requests to send before and during each rebuild")
    integer_defaults = {"object-count": 600, "part-mebibytes": 0, "nodes": 16, "disks-per-node": 2, "set-size": 16, "parity": 4}
    for name, default in {**integer_defaults, "rounds": 3, "base-port": 19300}.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    return parser.parse_args()


def main() -> None:
    options = parse_options()
    with tempfile.TemporaryDirectory(dir=options.directory) as parent:
        directory = Path(parent, "cluster")
        with contextlib.closing(Cluster(options.executables[0], directory, options, options.setup_cores)) as cluster:
            digests = load_objects(cluster, options)
        limits = [measure_limit(options)] if options.rpc_test else []
        for executable in options.executables * options.rounds:
            with contextlib.closing(Cluster(executable, directory, options)) as cluster:
                result = {"executable": Path(executable).name, **measure_rebuild(cluster, digests, options.clients)}
            if options.rpc_test:
                limits = [limits[-1], measure_limit(options)]
                result.update(limits=limits, share_of_limit=round(result["mebibytes_per_second"] / statistics.mean(limits), 2))
            print(json.dumps(result), flush=True)
        with contextlib.closing(Cluster(options.executables[-1], directory, options, options.setup_cores)) as cluster:
            for index in range(options.parity * min(options.nodes, options.set_size) // options.set_size):
                cluster.stop_node(index)
            with ThreadPoolExecutor(len(os.sched_getaffinity(0)) + 1) as pool:
                list(pool.map(lambda index: check_object(cluster, options.nodes - 1, digests, index), range(len(digests))))
        print(json.dumps({"objects_read_without_parity_disks": len(digests)}))


if __name__ == "__main__":
    main()
