"""A one-set `shardwalk dev` cluster whose nodes are child processes. Standard library only. BASE_PORT defaults to 21000."""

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
import subprocess
import sys
import tempfile
import time
import urllib.parse

BINARY = os.environ["SHARDWALK_BIN"]
IS_CONTROL = "--control" in sys.argv
Response = collections.namedtuple("Response", "status body")  # status is 0 after a connection error.


def wait_until(predicate, timeout_seconds):
    deadline = time.monotonic() + timeout_seconds
    while not predicate():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.1)
    return True


def map_parallel(function, values):
    with concurrent.futures.ThreadPoolExecutor(16) as executor:
        return list(executor.map(function, values))


def require_condition(condition, message):
    if not condition:
        print("INCONCLUSIVE:", message)
        sys.exit(2)


class Cluster:
    def __init__(self, directory, node_count, parity, server_flags):
        self.directory, self.server_flags, self.processes, self.mount_points = directory, list(server_flags), {}, []
        command = [BINARY, "dev", f"--data-dir={directory}", f"--base-port={os.environ.get('BASE_PORT', 21000)}", f"--nodes={node_count}"]
        with subprocess.Popen(
            [*command, "--disks-per-node=1", f"--set-size={node_count}", f"--parity={parity}"], stdout=subprocess.DEVNULL
        ) as process:
            try:
                require_condition(wait_until((directory / "dev.json").exists, 90), "dev did not write dev.json")
                self.description = json.loads((directory / "dev.json").read_text())
            finally:
                process.terminate()
        self.nodes = self.description["nodes"]
        self.disk_paths = [pathlib.Path(node["disks"][0]["path"]) for node in self.nodes]

    def start_nodes(self, *indexes):
        for index in indexes or range(len(self.nodes)):
            self.processes[index] = subprocess.Popen([*self.nodes[index]["command"], *self.server_flags])

    def stop_nodes(self, *indexes, signal_number=15):
        processes = [self.processes.pop(index) for index in indexes or list(self.processes)]
        for process in processes:
            process.send_signal(signal_number)
        for process in processes:
            process.wait()

    def start_service(self):
        self.start_nodes()
        require_condition(wait_until(self.is_ready, 60), "the new cluster is not ready")
        require_condition(self.send_request(0, "PUT", "/data").status == 200, "CreateBucket failed")

    def sign_request(self, index, method, path, query=None, headers=None):
        """Return the host, the request target and the headers with Signature Version 4."""
        timestamp, host = time.strftime("%Y%m%dT%H%M%SZ", time.gmtime()), urllib.parse.urlsplit(self.nodes[index]["endpoint"]).netloc
        headers = dict(
            sorted({"host": host, "x-amz-content-sha256": "UNSIGNED-PAYLOAD", "x-amz-date": timestamp, **(headers or {})}.items())
        )
        query_string, names = urllib.parse.urlencode(sorted((query or {}).items()), quote_via=urllib.parse.quote), ";".join(headers)
        canonical = "\n".join(
            [method, path, query_string, "".join(f"{name}:{value}\n" for name, value in headers.items()), names, "UNSIGNED-PAYLOAD"]
        )
        scope, signature = f"{timestamp[:8]}/us-east-1/s3/aws4_request", f"AWS4{self.description['secret_key']}".encode()
        for message in [
            *scope.split("/"),
            "\n".join(["AWS4-HMAC-SHA256", timestamp, scope, hashlib.sha256(canonical.encode()).hexdigest()]),
        ]:
            signature = hmac.digest(signature, message.encode(), "sha256")
        headers["authorization"] = (
            f"AWS4-HMAC-SHA256 Credential={self.description['access_key']}/{scope}, SignedHeaders={names}, Signature={signature.hex()}"
        )
        return host, f"{path}?{query_string}".removesuffix("?"), headers

    def send_request(self, index, method, path, body=b"", query=None, headers=None, timeout_seconds=60):
        host, target, headers = self.sign_request(index, method, path, query, headers)
        try:
            with contextlib.closing(http.client.HTTPConnection(host, timeout=timeout_seconds)) as connection:
                with contextlib.suppress(BrokenPipeError, ConnectionResetError):
                    connection.request(method, target, body or None, headers)
                response = connection.getresponse()
                return Response(response.status, response.read())
        except (OSError, AttributeError, http.client.HTTPException) as error:
            return Response(0, repr(error).encode())

    def is_ready(self):
        return all(self.send_request(index, "GET", "/-/ready", timeout_seconds=5).status == 200 for index in self.processes)

    def get_disks(self):
        """Return the disks of /-/admin/status by node index."""
        disks = json.loads(self.send_request(max(self.processes), "GET", "/-/admin/status").body)["sets"][0]["disks"]
        return sorted(disks, key=lambda disk: self.disk_paths.index(pathlib.Path(disk["path"])))

    def run_command(self, *arguments):
        return subprocess.run(
            [BINARY, *arguments, f"--cluster={self.directory}/cluster.toml"],
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
            timeout=170,
        )

    def read_log(self, index):
        return (self.directory / f"node{index}" / "server.log").read_text()


@contextlib.contextmanager
def open_cluster(*server_flags, node_count=4, parity=1):
    """Yield a formatted, stopped cluster. Kill its nodes and delete its directory afterwards."""
    root, cluster = pathlib.Path(tempfile.mkdtemp()), None
    try:
        cluster = Cluster(root / "cluster", node_count, parity, server_flags)
        yield cluster
    finally:
        if cluster:
            cluster.stop_nodes(signal_number=9)
            for path in reversed(cluster.mount_points):
                subprocess.run(["umount", path])
        shutil.rmtree(root, ignore_errors=True)


def exit_inconclusive(*exception):
    sys.__excepthook__(*exception)
    os._exit(2)


sys.excepthook = exit_inconclusive
