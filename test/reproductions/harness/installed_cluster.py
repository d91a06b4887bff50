"""An installed cluster with one directory and one loopback address for each machine. Its drives are plain directories."""

import collections
import concurrent.futures
import contextlib
import hashlib
import hmac
import http.client
import os
import pathlib
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import urllib.parse

import tomllib

BINARY = os.path.abspath(os.environ.get("SHARDWALK_BIN", "shardwalk"))
Response = collections.namedtuple("Response", "status body headers")


def wait_until(predicate, timeout_seconds):
    deadline = time.monotonic() + timeout_seconds
    while not predicate():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.1)
    return True


def map_parallel(function, values, thread_count=8):
    with concurrent.futures.ThreadPoolExecutor(thread_count) as executor:
        return list(executor.map(function, values))


def run_scenario(scenario):
    """Exit with 1 if scenario returns True, with 0 if it returns False, and with 2 after an exception."""
    try:
        has_violation = scenario("--control" in sys.argv)
    except Exception:
        import traceback

        traceback.print_exc()
        sys.exit(2)
    print("VIOLATION" if has_violation else "the promise held")
    sys.exit(int(has_violation))


class Cluster:
    """Leaving the context kills all processes and deletes the data."""

    def __init__(self, node_count, disk_count, set_size, parity, gateway_count=0, binary=BINARY, server_flags=()):
        self.binary, self.server_flags, self.disk_count = binary, list(server_flags), disk_count
        self.directory = pathlib.Path(tempfile.mkdtemp(prefix="shardwalk-suspects-"))
        self.subnet, self.port, self.processes = f"127.{1 + os.getpid() % 250}.{os.getpid() // 250 % 250}", 19000, {}
        self.storage_nodes, self.nodes = list(range(node_count)), list(range(node_count + gateway_count))
        self.needs_creation = True
        help_text = subprocess.run([binary, "init", "--help"], capture_output=True, text=True).stdout
        command = [
            binary,
            "init",
            f"--cluster={self.directory}/cluster.toml",
            f"--hosts={self.subnet}.{{1..{node_count}}}",
            f"--disks=/NODE/disk{{1..{disk_count}}}",
            "--cache-dir=/NODE/cache",
            f"--set-size={set_size}",
            f"--parity={parity}",
            f"--base-port={self.port}",
        ]
        command += ["--plain-http"] * ("--plain-http" in help_text) + [
            f"--gateways={self.get_name(index)}" for index in self.nodes[node_count:]
        ]
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
        cluster_file = self.directory / "cluster.toml"
        cluster_file.write_text(cluster_file.read_text().replace("/NODE/", ""))
        secrets = tomllib.loads((self.directory / "secrets.toml").read_text())
        self.root_key = (secrets["root_access_key"], secrets["root_secret_key"])
        for index in self.nodes:
            self.install_files(index)
        for index in self.storage_nodes:
            assert (result := self.format_node(index))[0] == 0, result

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.stop_nodes(*list(self.processes), signal_number=signal.SIGKILL)
        if not os.environ.get("KEEP_DATA"):
            shutil.rmtree(self.directory, ignore_errors=True)

    def get_name(self, index):
        return f"{self.subnet}.{250 if index == 'proxy' else index + 1}"

    def get_path(self, index, name=""):
        return self.directory / f"node{index}" / name

    def get_disks(self, index):
        return [self.get_path(index, f"disk{number + 1}") for number in range(self.disk_count * (index in self.storage_nodes))]

    def install_files(self, index):
        self.get_path(index).mkdir(exist_ok=True)
        for name in ("cluster.toml", "secrets.toml"):
            shutil.copy(self.directory / name, self.get_path(index, name))

    def format_node(self, index):
        return self.run_command("init", "--format", "--node", self.get_name(index), machine=index)

    def start_process(self, index, arguments, environment=None):
        with (self.directory / f"{index}.log").open("ab") as log:
            self.processes[index] = subprocess.Popen([self.binary, *arguments], stdout=log, stderr=log, env=environment)

    def start_nodes(self, *indexes):
        for index in indexes:
            self.start_process(
                index,
                [
                    "server",
                    "--cluster",
                    self.get_path(index, "cluster.toml"),
                    "--node",
                    self.get_name(index),
                    "--runtime-max-procs=2",
                    *self.server_flags,
                ],
            )
        if self.needs_creation:
            # The command waits for a quorum of formatted nodes. Releases up to 0.3.2 refuse it, and need none.
            self.needs_creation = False
            arguments = ["cluster", "create", "--wait=10m", "--cluster", self.directory / "cluster.toml"]
            subprocess.Popen([self.binary, *arguments], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)

    def start_proxy(self, endpoints=None):
        environment = {
            "AWS_ACCESS_KEY_ID": self.root_key[0],
            "AWS_SECRET_ACCESS_KEY": self.root_key[1],
            "AWS_EC2_METADATA_DISABLED": "true",
            "HOME": str(self.directory),
        }
        endpoints = endpoints or ",".join(f"http://{self.get_name(index)}:{self.port}" for index in self.nodes)
        self.start_process("proxy", ["proxy", "--endpoints", endpoints, "--listen", f"{self.get_name('proxy')}:{self.port}"], environment)
        assert wait_until(lambda: self.send_request("proxy", "GET", "/-/available").status == 200, 20)

    def stop_nodes(self, *indexes, signal_number=signal.SIGTERM):
        processes = [self.processes.pop(index) for index in indexes]
        for process in processes:
            process.send_signal(signal_number)
        return [process.wait() for process in processes]

    def empty_directory(self, path):
        shutil.rmtree(path, ignore_errors=True)
        path.mkdir()

    def wait_until_ready(self, indexes=None, timeout_seconds=90):
        indexes = indexes or [index for index in self.nodes if index in self.processes]
        is_ready = wait_until(lambda: all(self.send_request(index, "GET", "/-/ready").status == 200 for index in indexes), timeout_seconds)
        assert is_ready, [self.send_request(index, "GET", "/-/ready")[:2] for index in indexes]

    def run_command(self, *arguments, machine=0, timeout_seconds=120):
        """Run a command with the files of machine. Return its exit status and output."""
        result = subprocess.run(
            [self.binary, *map(str, arguments), "--cluster", self.get_path(machine, "cluster.toml")],
            capture_output=True,
            text=True,
            timeout=timeout_seconds,
        )
        return result.returncode, (result.stdout + result.stderr).strip()

    def sign_request(self, index, method, path, query=None, headers=None, key=None):
        access_key, secret_key = key or self.root_key
        timestamp = time.strftime("%Y%m%dT%H%M%SZ", time.gmtime())
        headers = {
            "host": f"{self.get_name(index)}:{self.port}",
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

    def send_request(self, index, method, path, query=None, headers=None, body=b"", key=None, timeout_seconds=40):
        """Return a Response, whose status is 0 after a connection error or a timeout."""
        target, headers = self.sign_request(index, method, path, query, headers, key)
        try:
            with contextlib.closing(http.client.HTTPConnection(self.get_name(index), self.port, timeout=timeout_seconds)) as connection:
                connection.connect()
                with contextlib.suppress(BrokenPipeError, ConnectionResetError):
                    connection.request(method, target, body or None, headers)
                response = connection.getresponse()
                return Response(response.status, response.read(), response.headers)
        except (OSError, http.client.HTTPException) as error:
            return Response(0, repr(error).encode(), {})

    def create_bucket(self, bucket):
        assert wait_until(lambda: self.send_request(0, "PUT", f"/{bucket}").status == 200, 30)

    def put_objects(self, index, bucket, keys, thread_count=16):
        """Write each key with itself as the body."""

        def put_slice(offset):
            with contextlib.closing(http.client.HTTPConnection(self.get_name(index), self.port, timeout=40)) as connection:
                for key in keys[offset::thread_count]:
                    target, headers = self.sign_request(index, "PUT", f"/{bucket}/{key}")
                    connection.request("PUT", target, key.encode(), headers)
                    response = connection.getresponse()
                    body = response.read()
                    assert response.status == 200, body

        map_parallel(put_slice, range(thread_count), thread_count)

    def list_page(self, index, bucket, query=None):
        """Return the keys and the next token of one ListObjectsV2 page."""
        response = self.send_request(index, "GET", f"/{bucket}", {"list-type": "2", **(query or {})})
        assert response.status == 200, response[:2]
        token = re.search(r"<NextContinuationToken>([^<]*)<", text := response.body.decode())
        return re.findall(r"<Key>([^<]*)<", text), token and token[1]

    def list_keys(self, index, bucket, query=None):
        keys, query = [], dict(query or {})
        while True:
            page, query["continuation-token"] = self.list_page(index, bucket, query)
            keys += page
            if not query["continuation-token"]:
                return keys

    def inject_fault(self, index, query):
        response = self.send_request(index, "POST", "/-/admin/fault", query)
        assert response.status == 200, response[:2]

    def start_service(self):
        self.start_nodes(*self.nodes)
        self.wait_until_ready()
        self.create_bucket("data")

    def read_log(self, index):
        return (self.directory / f"{index}.log").read_text()

    def read_journal(self, index):
        """Return the path and the content of the newest journal segment of the node's first disk."""
        segments = [(path, path.read_bytes()) for path in self.get_disks(index)[0].glob("shardwalk-index/journal-*.log")]
        return max(segments, key=lambda segment: int.from_bytes(segment[1][12:20], "little"))
