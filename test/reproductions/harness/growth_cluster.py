"""A local Shardwalk cluster whose nodes are child processes on loopback. Each node has its own copy of the cluster file."""

import collections
import concurrent.futures
import contextlib
import hashlib
import hmac
import http.client
import json
import os
import pathlib
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
import traceback
import urllib.parse

BINARY = os.path.abspath(shutil.which(os.environ.get("SHARDWALK_BIN", "shardwalk")))
Response = collections.namedtuple("Response", "status body headers")
START_TIME = time.monotonic()


def print_log(*values):
    print(f"{time.monotonic() - START_TIME:7.1f}", *values, flush=True)


def wait_until(predicate, timeout_seconds, interval_seconds=0.1):
    deadline = time.monotonic() + timeout_seconds
    while not predicate():
        if time.monotonic() > deadline:
            return False
        time.sleep(interval_seconds)
    return True


def map_parallel(function, values, thread_count=8):
    with concurrent.futures.ThreadPoolExecutor(thread_count) as executor:
        return list(executor.map(function, values))


class Cluster:
    """Leaving the context kills the nodes and deletes the data. BASE_PORT selects the first port."""

    def __init__(self, node_count, disks_per_node, set_size, parity, gateway_count=0, server_flags=()):
        self.base_port, self.server_flags = int(os.environ.get("BASE_PORT", 23000)), list(server_flags)
        self.directory = pathlib.Path(tempfile.mkdtemp(prefix="shardwalk-growth-"))
        self.cluster_file, self.processes, self.node_files, self.parity = self.directory / "cluster.toml", {}, {}, parity
        command = [
            BINARY,
            "dev",
            f"--data-dir={self.directory}",
            f"--base-port={self.base_port}",
            f"--nodes={node_count}",
            f"--gateways={gateway_count}",
            f"--disks-per-node={disks_per_node}",
            f"--set-size={set_size}",
            f"--parity={parity}",
        ]
        with subprocess.Popen(command, stdout=subprocess.DEVNULL) as process:
            try:
                wait_until(lambda: (self.directory / "dev.json").exists() or process.poll() is not None, 90)
                description = json.loads((self.directory / "dev.json").read_text())
            finally:
                process.terminate()
        self.root_key = (description["access_key"], description["secret_key"])
        self.names = [node["name"] for node in description["nodes"]]
        self.ports = [self.base_port + index for index in range(len(self.names))]
        self.hosts = ["127.0.0.1"] * len(self.names)
        self.drive_counts = [len(node["disks"]) for node in description["nodes"]]
        self.connections = threading.local()
        for index in range(len(self.names)):
            self.copy_cluster_file(index)

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.kill_nodes(*list(self.processes))
        if not os.environ.get("KEEP_DATA"):
            shutil.rmtree(self.directory, ignore_errors=True)

    def copy_cluster_file(self, *indexes):
        """Give the nodes the newest cluster file for their next start."""
        for index in indexes:
            self.node_files[index] = shutil.copy(self.cluster_file, self.directory / f"cluster-{index}.toml")

    def get_drive_path(self, index, drive):
        return self.directory / self.names[index] / f"disk{drive}"

    def list_shard_files(self, index, drive):
        """Fail if there is none: a script that damages them would then pass without a fault."""
        paths = list(self.get_drive_path(index, drive).glob("shardwalk-shards/*/*"))
        assert paths, "the drive has no shard file; the objects must exceed the inline limit of 512 KiB"
        return paths

    def get_log_path(self, index):
        return self.directory / f"{index}.log"

    def start_nodes(self, *indexes):
        for index in indexes:
            command = [
                BINARY,
                "server",
                "--cluster",
                self.node_files[index],
                "--node",
                self.names[index],
                "--allow-fault-injection",
                "--runtime-max-procs=2",
                *self.server_flags,
            ]
            with self.get_log_path(index).open("ab") as log:
                self.processes[index] = subprocess.Popen(command, stdout=log, stderr=log)

    def start_service(self):
        self.start_nodes(*range(len(self.names)))
        assert self.wait_until_ready()
        assert self.send_request(0, "PUT", "/data").status == 200

    def kill_nodes(self, *indexes, signal_number=signal.SIGKILL):
        processes = [self.processes.pop(index) for index in indexes]
        for process in processes:
            process.send_signal(signal_number)
        for process in processes:
            process.wait()

    def empty_drive(self, index, drive):
        for path in list(self.get_drive_path(index, drive).iterdir()):
            shutil.rmtree(path, ignore_errors=True) if path.is_dir() else path.unlink(missing_ok=True)

    def append_nodes(self, count, drive_count, starts=True):
        """Steps 1 and 2 of "Add machines" in docs/operator/grow.md. Return the new indexes."""
        indexes = list(range(len(self.names), len(self.names) + count))
        with self.cluster_file.open("a") as file:
            for index in indexes:
                name, port = f"added{index}", self.base_port + 3 * index
                self.drive_counts.append(drive_count), self.ports.append(port), self.hosts.append("127.0.0.1"), self.names.append(name)
                disks = json.dumps([f"{name}/disk{drive}" for drive in range(drive_count)])
                file.write(
                    f'\n[[nodes]]\nname = "{name}"\nhost = "127.0.0.1"\ns3_port = {port}\nrpc_port = {port + 1}\nmetrics_port = {port + 2}\n'
                    f'cache_dir = "{name}/cache"\ndisks = {disks}\nadded = {"true" if drive_count else "false"}\n'
                )
        self.copy_cluster_file(*indexes)
        for index in indexes if drive_count else []:
            assert self.run_command("init", "--format", "--node", self.names[index])[0] == 0
        if starts:
            self.start_nodes(*indexes)
            assert self.wait_until_ready(indexes), [self.send_request(index, "GET", "/-/ready")[:2] for index in indexes]
        return indexes

    def join_names(self, indexes):
        return ",".join(self.names[index] for index in indexes)

    def wait_until_ready(self, indexes=None, timeout_seconds=60):
        return wait_until(
            lambda: all(
                self.send_request(index, "GET", "/-/ready", timeout_seconds=5).status == 200 for index in indexes or list(self.processes)
            ),
            timeout_seconds,
        )

    def sign_request(self, index, method, path, query=None, headers=None, key=None):
        access_key, secret_key = key or self.root_key
        timestamp = time.strftime("%Y%m%dT%H%M%SZ", time.gmtime())
        headers = {
            "host": f"{self.hosts[index]}:{self.ports[index]}",
            "x-amz-date": timestamp,
            "x-amz-content-sha256": "UNSIGNED-PAYLOAD",
            **(headers or {}),
        }
        path, query_string = urllib.parse.quote(path), urllib.parse.urlencode(sorted((query or {}).items()), quote_via=urllib.parse.quote)
        signed_names = ";".join(sorted(headers))
        canonical = "\n".join(
            [
                method,
                path,
                query_string,
                "".join(f"{name}:{value}\n" for name, value in sorted(headers.items())),
                signed_names,
                "UNSIGNED-PAYLOAD",
            ]
        )
        scope, signature = f"{timestamp[:8]}/us-east-1/s3/aws4_request", f"AWS4{secret_key}".encode()
        for message in [
            *scope.split("/"),
            "\n".join(["AWS4-HMAC-SHA256", timestamp, scope, hashlib.sha256(canonical.encode()).hexdigest()]),
        ]:
            signature = hmac.digest(signature, message.encode(), "sha256")
        headers["authorization"] = (
            f"AWS4-HMAC-SHA256 Credential={access_key}/{scope}, SignedHeaders={signed_names}, Signature={signature.hex()}"
        )
        return f"{path}?{query_string}".removesuffix("?"), headers

    def send_request(self, index, method, path, query=None, headers=None, body=b"", key=None, timeout_seconds=60):
        """Return a Response, whose status is 0 after a connection error or a timeout."""
        target, headers = self.sign_request(index, method, path, query, headers, key)
        try:
            with contextlib.closing(
                http.client.HTTPConnection(self.hosts[index], self.ports[index], timeout=timeout_seconds)
            ) as connection:
                with contextlib.suppress(BrokenPipeError, ConnectionResetError):
                    connection.request(method, target, body or None, headers)
                response = connection.getresponse()
                return Response(response.status, response.read(), response.headers)
        except (OSError, http.client.HTTPException) as error:
            return Response(0, repr(error).encode(), {})

    def run_command(self, *arguments, index=None, timeout_seconds=120):
        """Run a shardwalk command with the newest cluster file, or against node index. Return its exit status and output."""
        target = ["--cluster", self.cluster_file] if index is None else ["--endpoints", f"http://{self.hosts[index]}:{self.ports[index]}"]
        environment = {
            "AWS_ACCESS_KEY_ID": self.root_key[0],
            "AWS_SECRET_ACCESS_KEY": self.root_key[1],
            "AWS_REGION": "us-east-1",
            "AWS_EC2_METADATA_DISABLED": "true",
            "HOME": str(self.directory),
        }
        try:
            result = subprocess.run(
                [BINARY, *arguments, *target], env=environment, cwd=self.directory, capture_output=True, text=True, timeout=timeout_seconds
            )
        except subprocess.TimeoutExpired as error:
            return None, f"timeout after {timeout_seconds} s: {(error.stderr or b'').decode()[-400:]}"
        return result.returncode, (result.stdout if result.returncode == 0 else result.stdout + result.stderr).strip()

    def change_nodes(self, verb, indexes):
        """Run "cluster add" or "cluster remove", and "cluster wait". Return the output of the latter."""
        for arguments in [(verb, self.join_names(indexes)), ("wait",)]:
            status, output = self.run_command("cluster", *arguments)
            assert status == 0, output
        return output

    def get_table(self, index):
        response = self.send_request(index, "GET", "/-/admin/cluster/table", timeout_seconds=5)
        return json.loads(response.body) if response.status == 200 else None

    def describe_table(self, index):
        table = self.get_table(index)

        def describe_sets(sets):
            return {item["id"]: [disk["node"] for disk in item["disks"]] for item in sets}

        return (
            table
            and f"version={table['version']} sets={describe_sets(table['sets'])} moves={[describe_sets(move['children']) for move in table.get('moves', [])]} handoffs={len(table.get('handoffs', []))}"
        )

    def set_partition(self, index, dropped_indexes):
        return self.send_request(
            index, "POST", "/-/admin/fault", {"partition": ",".join(map(str, dropped_indexes))}, timeout_seconds=5
        ).status

    def put_objects(self, index, keys, repeat_count=1):
        """Write each key with repeat_count copies of itself as the body."""
        statuses = collections.Counter(
            map_parallel(lambda key: self.send_request(index, "PUT", f"/data/{key}", body=key.encode() * repeat_count).status, keys)
        )
        assert set(statuses) == {200}, statuses

    def count_get_statuses(self, index, keys, repeat_count=1):
        def get_status(key):
            response = self.send_request(index, "GET", f"/data/{key}")
            return "body mismatch" if response.status == 200 and response.body != key.encode() * repeat_count else response.status

        return dict(collections.Counter(map_parallel(get_status, keys, 32)))


def exit_with_result(run_test):
    """Exit with the result of run_test, or with status 2 after an exception."""
    try:
        status = run_test()
    except Exception:
        traceback.print_exc()
        status = 2
    print(["the promise held", "BUG SHOWN", "inconclusive"][status])
    sys.exit(status)
