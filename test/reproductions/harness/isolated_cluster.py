"""A local Shardwalk cluster in a private network namespace, and a minimal signed S3 client."""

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
import ssl
import subprocess
import sys
import tempfile
import time
import traceback
import urllib.parse

BINARY = os.path.abspath(os.environ["SHARDWALK_BIN"])
IS_CONTROL = "--control" in sys.argv
Response = collections.namedtuple("Response", "status body headers")


def run_main(main):
    """Run main in a new network namespace. Exit 1 if it returns True, 0 if False, 2 after an exception."""
    if "HARNESS_NAMESPACE" not in os.environ:
        os.execvpe("unshare", ["unshare", "--net", "--mount", sys.executable, *sys.argv], {**os.environ, "HARNESS_NAMESPACE": "1"})
    try:
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        has_bug = main()
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    print("BUG" if has_bug else "promise held")
    sys.exit(int(has_bug))


def wait_until(predicate, timeout_seconds=60):
    deadline = time.monotonic() + timeout_seconds
    while not predicate():
        if time.monotonic() > deadline:
            raise TimeoutError(f"condition is false after {timeout_seconds} s")
        time.sleep(0.05)


def map_parallel(function, values, thread_count=16):
    with concurrent.futures.ThreadPoolExecutor(thread_count) as executor:
        return list(executor.map(function, values))


class Cluster:
    """Runs "shardwalk dev". Leaving the context stops all processes and deletes the directory."""

    def __init__(self, *flags, base_port=9000):
        self.directory, self.processes = pathlib.Path(tempfile.mkdtemp()), []
        self.data_directory, self.flags = self.directory / "data", [f"--base-port={base_port}", "--runtime-max-procs=2", *flags]

    def __enter__(self):
        try:
            self.start_cluster()
        except BaseException:
            self.__exit__()
            raise
        return self

    def start_cluster(self):
        self.dev_process = self.start_process([BINARY, "dev", f"--data-dir={self.data_directory}", *self.flags], "dev")
        wait_until((self.data_directory / "dev.json").exists, 90)
        self.info = json.loads((self.data_directory / "dev.json").read_text())
        self.endpoints = [node["endpoint"] for node in self.info["nodes"]]
        self.root_key = (self.info["access_key"], self.info["secret_key"])
        self.tls_context = ssl.create_default_context(cafile=self.info.get("ca_certificate"))

    def __exit__(self, *_):
        for process in reversed(self.processes):
            if process.poll() is None:
                process.send_signal(signal.SIGCONT)
                process.terminate()
                try:
                    process.wait(30)
                except subprocess.TimeoutExpired:
                    process.kill()
        shutil.rmtree(self.directory, ignore_errors=True)

    def start_process(self, command, log_name, **options):
        with (self.directory / f"{log_name}.log").open("ab") as log:
            self.processes.append(subprocess.Popen(command, stdout=log, stderr=log, cwd=self.directory, **options))
        return self.processes[-1]

    def get_environment(self, **overrides):
        environment = {
            "AWS_ACCESS_KEY_ID": self.root_key[0],
            "AWS_SECRET_ACCESS_KEY": self.root_key[1],
            "AWS_REGION": "us-east-1",
            "AWS_ENDPOINT_URL": self.endpoints[0],
            "AWS_EC2_METADATA_DISABLED": "true",
            "HOME": str(self.directory),
            "TMPDIR": str(self.directory),
            "PATH": os.environ["PATH"],
            **overrides,
        }
        return {**environment, "AWS_CA_BUNDLE": self.info["ca_certificate"]} if "ca_certificate" in self.info else environment

    def run_command(self, *arguments, **overrides):
        return subprocess.run(
            [BINARY, *arguments],
            env=self.get_environment(**overrides),
            cwd=self.directory,
            capture_output=True,
            encoding="utf-8",
            timeout=170,
        )

    def sign_request(self, endpoint, method, path, query=None, headers=None, key=None):
        access_key, secret_key = key or self.root_key
        timestamp = time.strftime("%Y%m%dT%H%M%SZ", time.gmtime())
        headers = {
            "host": endpoint.partition("://")[2],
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

    def open_connection(self, endpoint, timeout_seconds=60):
        scheme, _, address = endpoint.partition("://")
        if scheme == "https":
            return http.client.HTTPSConnection(address, timeout=timeout_seconds, context=self.tls_context)
        return http.client.HTTPConnection(address, timeout=timeout_seconds)

    def send_request(self, endpoint, method, path, query=None, headers=None, body=None, key=None, timeout_seconds=60, connection=None):
        """Send one request, without retries. The status is 0 after a connection error or a timeout."""
        target, headers = self.sign_request(endpoint, method, path, query, headers, key)
        with (
            contextlib.nullcontext(connection)
            if connection
            else contextlib.closing(self.open_connection(endpoint, timeout_seconds)) as connection
        ):
            try:
                connection.request(method, target, body, headers)
                response = connection.getresponse()
                return Response(response.status, response.read(), response.headers)
            except (OSError, http.client.HTTPException) as error:
                connection.close()
                return Response(0, repr(error).encode(), {})

    def put_objects(self, bucket, keys):
        """Create the bucket, and write each key with itself as the body."""
        assert self.send_request(self.endpoints[0], "PUT", f"/{bucket}").status == 200
        statuses = collections.Counter(
            map_parallel(lambda key: self.send_request(self.endpoints[0], "PUT", f"/{bucket}/{key}", body=key.encode()).status, keys)
        )
        assert set(statuses) <= {200}, statuses
