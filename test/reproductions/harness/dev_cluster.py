"""A local cluster from `shardwalk dev`, and a minimal Signature Version 4 client. Loopback only."""

import collections
import hashlib
import hmac
import http.client
import json
import os
import pathlib
import shutil
import signal
import subprocess
import tempfile
import time
import urllib.parse

os.environ["AWS_EC2_METADATA_DISABLED"] = "true"
BINARY = os.environ.get("SHARDWALK_BIN", "shardwalk")
Response = collections.namedtuple("Response", "status body headers")


def quote_path(text):
    return urllib.parse.quote(text, safe="/~")


def send_request(port, credentials, method, path, query=(), body=b"", headers=None, timeout_seconds=60):
    """path must be percent-encoded. query is a sequence of (name, value) pairs, which are not encoded. body is bytes, or an iterator of bytes."""
    timestamp = time.strftime("%Y%m%dT%H%M%SZ", time.gmtime())
    payload_hash = hashlib.sha256(body).hexdigest() if isinstance(body, bytes) else "UNSIGNED-PAYLOAD"
    headers = {
        "host": f"127.0.0.1:{port}",
        "x-amz-date": timestamp,
        "x-amz-content-sha256": payload_hash,
        **{name.lower(): value for name, value in (headers or {}).items()},
    }
    encoded_query = "&".join(
        f"{name}={value}"
        for name, value in sorted((urllib.parse.quote(name, safe="~"), urllib.parse.quote(value, safe="~")) for name, value in query)
    )
    names, scope = sorted(headers), timestamp[:8] + "/us-east-1/s3/aws4_request"
    canonical = "\n".join(
        [
            method,
            path,
            encoded_query,
            *(f"{name}:{' '.join(headers[name].split())}" for name in names),
            "",
            ";".join(names),
            headers["x-amz-content-sha256"],
        ]
    )
    signing_key = ("AWS4" + credentials[1]).encode()
    for element in scope.split("/"):
        signing_key = hmac.digest(signing_key, element.encode(), "sha256")
    signature = hmac.digest(
        signing_key, f"AWS4-HMAC-SHA256\n{timestamp}\n{scope}\n{hashlib.sha256(canonical.encode('latin-1')).hexdigest()}".encode(), "sha256"
    ).hex()
    headers["authorization"] = (
        f"AWS4-HMAC-SHA256 Credential={credentials[0]}/{scope}, SignedHeaders={';'.join(names)}, Signature={signature}"
    )
    connection = http.client.HTTPConnection("127.0.0.1", port, timeout=timeout_seconds)
    try:
        connection.request(
            method, path + ("?" + encoded_query if encoded_query else ""), body if body or method in ("PUT", "POST") else None, headers
        )
        response = connection.getresponse()
        return Response(response.status, response.read(), response.headers)
    finally:
        connection.close()


class Cluster:
    """Leaving the context stops the nodes and deletes the data."""

    def __init__(self, *flags, base_port=19300):
        self.flags, self.port = flags, int(os.environ.get("BASE_PORT", base_port))

    def __enter__(self):
        self.directory = pathlib.Path(tempfile.mkdtemp(prefix="shardwalk-clients-"))
        self.data_directory = self.directory / "cluster"
        self.process = subprocess.Popen(
            [BINARY, "dev", f"--data-dir={self.data_directory}", f"--base-port={self.port}", "--runtime-max-procs=2", *self.flags],
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
        )
        self.description, deadline = None, time.monotonic() + 90
        while not (self.data_directory / "dev.json").exists():
            if self.process.poll() is not None or time.monotonic() > deadline:
                self.__exit__()
                raise RuntimeError("`shardwalk dev` wrote no dev.json within 90 s")
            time.sleep(0.1)
        self.description = json.loads((self.data_directory / "dev.json").read_text())
        self.credentials = (self.description["access_key"], self.description["secret_key"])
        self.endpoint = f"http://127.0.0.1:{self.port}"
        return self

    def __exit__(self, *_):
        if self.description:
            self.signal_nodes(signal.SIGCONT, *range(len(self.description["nodes"])))
        self.process.terminate()
        self.process.wait()
        shutil.rmtree(self.directory, ignore_errors=True)

    def signal_nodes(self, signal_number, *indexes):
        for index in indexes:
            try:
                os.kill(self.description["nodes"][index]["pid"], signal_number)
            except ProcessLookupError:
                pass

    def send_request(self, method, path, *arguments, node_index=0, **options):
        return send_request(self.port + node_index, self.credentials, method, path, *arguments, **options)

    def get_environment(self):
        """Return the documented settings of every stock client, with an empty home directory."""
        home = self.directory / "home"
        home.mkdir(exist_ok=True)
        access_key, secret_key = self.credentials
        (home / ".s3cfg").write_text(
            f"[default]\nhost_base = 127.0.0.1:{self.port}\nhost_bucket = 127.0.0.1:{self.port}\nuse_https = False\n"
            f"access_key = {access_key}\nsecret_key = {secret_key}\n"
        )
        return {
            **os.environ,
            "HOME": str(home),
            "LC_ALL": "C.UTF-8",
            "AWS_ACCESS_KEY_ID": access_key,
            "AWS_SECRET_ACCESS_KEY": secret_key,
            "AWS_REGION": "us-east-1",
            "AWS_ENDPOINT_URL": self.endpoint,
            "S3_ENDPOINT_URL": self.endpoint,
            "MC_HOST_store": f"http://{access_key}:{secret_key}@127.0.0.1:{self.port}",
            "RCLONE_CONFIG_STORE_TYPE": "s3",
            "RCLONE_CONFIG_STORE_PROVIDER": "Other",
            "RCLONE_CONFIG_STORE_ENV_AUTH": "true",
            "RCLONE_CONFIG_STORE_ENDPOINT": self.endpoint,
        }
