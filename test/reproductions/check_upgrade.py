"""Upgrade a cluster of an earlier release to SHARDWALK_BIN under load, by the steps in docs/operator/upgrade.md.

Usage: check_upgrade.py [--kill] [--partial] EARLIER_EXECUTABLE. The exit status is 0 only if every check holds.
"""

import argparse
import collections
import concurrent.futures
import hashlib
import http.client
import http.server
import itertools
import json
import os
import random
import re
import signal
import subprocess
import threading
import time

from harness.installed_cluster import BINARY, Cluster, map_parallel, wait_until

STATIC_KEYS = [f"static/{index:05}" for index in range(6000)]
OBJECT_SIZES = [0, 100, 100, 4000, 40 << 10, 256 << 10, 400 << 10, (1 << 20) + 1]
PART_SIZES = [5 << 20, 1000]
WRITER_COUNT, KEYS_PER_WRITER, MIN_WRITE_COUNT = 8, 40, 600
TIMEOUT_SECONDS = 120
EXPIRY_RULE = (
    b"<LifecycleConfiguration><Rule><Filter><Prefix>static/000</Prefix></Filter><Status>Enabled</Status>"
    b"<Expiration><Date>2020-01-01T00:00:00Z</Date></Expiration></Rule></LifecycleConfiguration>"
)

ObjectState = collections.namedtuple("ObjectState", "size etag md5")


def compute_state(content, etag=None):
    md5 = hashlib.md5(content).hexdigest()
    return ObjectState(len(content), etag or md5, md5)


def find_elements(name, document):
    return [text.replace("&#34;", "").replace("&quot;", "").strip('"') for text in re.findall(f"<{name}>([^<]*)<", document.decode())]


def require_equal(description, expected, actual):
    assert expected == actual, f"{description}: expected {expected!r:.1000}, actual {actual!r:.1000}"


class DelayingRelay(http.server.BaseHTTPRequestHandler):
    """Forwards each request later than the previous one, so that a listing lasts until it has a checkpoint."""

    def forward_request(self):
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        time.sleep(next(self.server.request_counter) * 0.7)
        connection = http.client.HTTPConnection(*self.server.target)
        connection.request(self.command, self.path, body, dict(self.headers))
        response = connection.getresponse()
        self.send_response_only(response.status)
        for name, value in response.getheaders():
            if name.lower() != "transfer-encoding":
                self.send_header(name, value)
        self.end_headers()
        self.wfile.write(response.read())

    do_GET = do_HEAD = do_POST = forward_request


class UpgradeCheck:
    def __init__(self, cluster):
        self.cluster, self.earlier_binary, self.counts = cluster, cluster.binary, collections.Counter()
        self.gateway = cluster.nodes[-1]
        version_text = subprocess.check_output([self.earlier_binary, "--version"], text=True)
        self.earlier_release = tuple(map(int, re.search(r"(\d+)\.(\d+)\.(\d+)", version_text).groups()))
        self.has_proxy = self.earlier_release >= (0, 2, 0)
        # The states that each key may have. None is an absent key. A write without an answer adds its state.
        self.allowed_states = collections.defaultdict(lambda: {None})
        self.acknowledged_keys, self.stop_event = [], threading.Event()
        self.environment = {
            "AWS_ACCESS_KEY_ID": cluster.root_key[0],
            "AWS_SECRET_ACCESS_KEY": cluster.root_key[1],
            "AWS_EC2_METADATA_DISABLED": "true",
            "AWS_ENDPOINT_URL": f"http://{cluster.get_name(0)}:{cluster.port}",
            "HOME": str(cluster.directory),
        }

    def send_request(self, node, method, object_key="", expected_status=200, **options):
        """Send a request for the bucket "data". As an SDK does, repeat it after an unexpected 503."""
        for _ in range(20):
            response = self.cluster.send_request(node, method, f"/data/{object_key}".removesuffix("/"), **options)
            if response.status != 503 or expected_status == 503:
                break
            self.counts["repeated_requests"] += 1
            time.sleep(0.5)
        assert response.status == expected_status, (node, method, object_key, options.get("query"), expected_status, response[:2])
        return response

    def run_client(self, binary, *arguments):
        return subprocess.run(
            [binary, *arguments], cwd=self.cluster.directory, env=self.environment, capture_output=True, text=True, timeout=TIMEOUT_SECONDS
        )

    def require_client_output(self, binary, *arguments):
        result = self.run_client(binary, *arguments)
        assert result.returncode == 0, result
        return result.stdout

    def require_command_output(self, *arguments):
        exit_status, output = self.cluster.run_command(*arguments, timeout_seconds=TIMEOUT_SECONDS + 10)
        assert exit_status == 0, (arguments, output)
        return output

    def wait_until_healthy(self):
        assert wait_until(lambda: self.cluster.run_command("status", "--check")[0] == 0, TIMEOUT_SECONDS), self.cluster.run_command(
            "status"
        )

    def put_object(self, key, content):
        self.send_request(self.gateway, "PUT", key, body=content)
        self.allowed_states[key] = {compute_state(content)}

    def delete_object(self, key):
        self.send_request(self.gateway, "DELETE", key, 204)
        self.allowed_states[key] = {None}

    def start_upload(self, key):
        (upload_id,) = find_elements("UploadId", self.send_request(0, "POST", key, query={"uploads": ""}).body)
        parts = [os.urandom(size) for size in PART_SIZES]
        self.send_request(1, "PUT", key, query={"uploadId": upload_id, "partNumber": "1"}, body=parts[0])
        return key, upload_id, parts

    def complete_upload(self, key, upload_id, parts):
        self.send_request(2, "PUT", key, query={"uploadId": upload_id, "partNumber": "2"}, body=parts[1])
        digests = [hashlib.md5(part).digest() for part in parts]
        document = "".join(f"<Part><PartNumber>{n}</PartNumber><ETag>{digest.hex()}</ETag></Part>" for n, digest in enumerate(digests, 1))
        state = compute_state(b"".join(parts), hashlib.md5(b"".join(digests)).hexdigest() + "-2")
        self.allowed_states[key].add(state)
        body = f"<CompleteMultipartUpload>{document}</CompleteMultipartUpload>".encode()
        response = self.send_request(0, "POST", key, query={"uploadId": upload_id}, body=body)
        assert find_elements("ETag", response.body) == [state.etag], response.body
        self.allowed_states[key] = {state}

    def run_writer(self, writer_index):
        generator, nodes = random.Random(writer_index), self.cluster.nodes + ["proxy"] * self.has_proxy
        while not self.stop_event.is_set():
            key = f"load/{writer_index}/{generator.randrange(KEYS_PER_WRITER)}"
            is_delete, content = generator.random() < 0.2, generator.randbytes(generator.choice(OBJECT_SIZES))
            state = None if is_delete else compute_state(content)
            self.allowed_states[key].add(state)
            method, body = ("DELETE", b"") if is_delete else ("PUT", content)
            if self.cluster.send_request(generator.choice(nodes), method, f"/data/{key}", body=body).status in (200, 204):
                self.allowed_states[key] = {state}
                self.acknowledged_keys.append(key)
            else:
                time.sleep(0.2)

    def run_uploader(self):
        """Complete uploads until a request fails."""
        for index in range(20):
            try:
                self.complete_upload(*self.start_upload(f"uploads/{index}"))
            except AssertionError:
                if not self.stop_event.wait(TIMEOUT_SECONDS):
                    raise
            if self.stop_event.wait(0.2):
                return

    def add_access_key(self, permission_flag):
        key = json.loads(self.require_command_output("key", "add", permission_flag, "data", "--json"))
        return key["access_key"], key["secret_key"]

    def interrupt_listing(self):
        relay = http.server.ThreadingHTTPServer(("127.0.0.1", 0), DelayingRelay)
        relay.target, relay.request_counter = (self.cluster.get_name(0), self.cluster.port), itertools.count()
        relay.handle_error = lambda *_: None  # The killed client resets its connections.
        threading.Thread(target=relay.serve_forever, daemon=True).start()
        endpoints = f"--endpoints=http://127.0.0.1:{relay.server_port}"
        arguments = [self.earlier_binary, "ls", "s3://data/static/", "--output=resumed.txt", "--request-timeout=2m", endpoints]
        process = subprocess.Popen(arguments, cwd=self.cluster.directory, env=self.environment)
        path = self.cluster.directory / "resumed.txt.checkpoint"
        wait_until(lambda: process.poll() is not None or path.exists() and re.search(r'(?i)"offset": *[1-9]', path.read_text()), 60)
        process.kill()
        process.wait()
        relay.shutdown()
        # Release 0.2.0 fetches these keys with one request. Its checkpoints are refused in any case.
        assert path.exists() or self.earlier_release == (0, 2, 0), "ls left no checkpoint"

    def prepare_earlier_cluster(self):
        cluster = self.cluster
        cluster.start_service()
        self.wait_until_healthy()
        map_parallel(lambda key: self.put_object(key, key.encode()), STATIC_KEYS, 32)
        self.complete_upload(*self.start_upload("completed"))
        self.open_upload = self.start_upload("open")
        self.read_key, self.write_key, self.revoked_key = map(self.add_access_key, ("--read-only", "--read-write", "--read-write"))
        self.require_command_output("key", "revoke", self.revoked_key[0])
        if self.has_proxy:
            cluster.start_proxy()
        self.manifests = ["old.txt", "old.csv", "old.jsonl"] + ["old.parquet"] * self.has_proxy
        for name in self.manifests:
            format_name = name.split(".")[1].replace("txt", "text")
            self.require_client_output(self.earlier_binary, "ls", "s3://data/static/", "--output", name, "--format", format_name)
        self.interrupt_listing()
        query = {"prefix": "static/", "max-keys": "100"}
        self.tokens = {node: cluster.list_page(node, "data", query)[1] for node in [0] + ["proxy"] * self.has_proxy}

    def check_version_mismatch(self, node, binary):
        """Start node with binary, which the other nodes do not run. It must answer no request."""
        cluster, other_binary = self.cluster, self.cluster.binary
        cluster.stop_nodes(node)
        log_offsets, cluster.binary = {index: len(cluster.read_log(index)) for index in cluster.nodes}, binary
        cluster.start_nodes(node)
        cluster.binary = other_binary
        assert wait_until(lambda: cluster.send_request(node, "GET", "/-/ready").status, 30), cluster.read_log(node)[log_offsets[node] :]
        requests = [("GET", f"/data/{STATIC_KEYS[0]}"), ("GET", "/data"), ("PUT", "/data/refused")]
        responses = map_parallel(lambda request: cluster.send_request(node, *request), requests)
        assert all(response.status == 503 for response in responses), responses
        # Release 0.1.0 does not log the cause itself.
        logs = "".join(cluster.read_log(index)[offset:] for index, offset in log_offsets.items())
        assert "it runs an incompatible release" in logs, logs
        self.counts["refused_mixed_requests"] += len(responses)

    def stop_under_load(self, is_kill):
        cluster = self.cluster
        with concurrent.futures.ThreadPoolExecutor(WRITER_COUNT + 1) as executor:
            futures = [executor.submit(self.run_writer, index) for index in range(WRITER_COUNT)] + [executor.submit(self.run_uploader)]
            try:
                assert wait_until(lambda: len(self.acknowledged_keys) >= MIN_WRITE_COUNT, TIMEOUT_SECONDS)
                cluster.stop_nodes(*cluster.nodes, signal_number=signal.SIGKILL if is_kill else signal.SIGTERM)
            finally:
                self.stop_event.set()
        for future in futures:
            future.result()
        self.counts["acknowledged_writes"] = len(self.acknowledged_keys)

    def check_objects(self, nodes):
        """Read every key, and overwrite those with an unanswered write, which may still take effect."""

        def check_object(item):
            index, (key, allowed) = item
            node = nodes[index % len(nodes)]
            if len(allowed) == 1:
                response = self.send_request(node, "GET", key, 404 if None in allowed else 200)
            else:
                response = self.cluster.send_request(node, "GET", f"/data/{key}")
                assert response.status in (200, 404), (key, response[:2])
            state = compute_state(response.body, response.headers["ETag"].strip('"')) if response.status == 200 else None
            assert state in allowed, f"key {key}: expected one of {allowed}, actual {state}"
            if len(allowed) > 1:
                self.put_object(key, b"overwritten")
            return len(allowed) > 1

        outcomes = map_parallel(check_object, enumerate(list(self.allowed_states.items())), 16)
        self.counts.update(checked_reads=len(outcomes), keys_with_unanswered_writes=sum(outcomes))

    def get_expected_rows(self):
        return [(key, str(state.size), state.etag) for key, (state,) in sorted(self.allowed_states.items()) if state]

    def check_listings(self, nodes):
        expected = self.get_expected_rows()
        for node in nodes:
            rows, query = [], {"list-type": "2"}
            while query.get("continuation-token") != "":
                page = self.send_request(node, "GET", query=query).body
                rows += zip(*(find_elements(name, page) for name in ("Key", "Size", "ETag")), strict=True)
                query["continuation-token"] = "".join(find_elements("NextContinuationToken", page))
            require_equal(f"difference of the listing of node {node}", set(), set(expected) ^ set(rows))
            require_equal(f"listing of node {node}", expected, rows)
        for binary in (BINARY, self.earlier_binary):
            lines = self.require_client_output(binary, "ls", "s3://data").splitlines()
            require_equal(f"ls of {binary}", expected, [tuple(line.split("\t")[:3]) for line in lines])
            total = self.require_client_output(binary, "du", "s3://data", "--bytes").splitlines()[-1].split()
            require_equal(f"du of {binary}", [len(expected), sum(int(row[1]) for row in expected)], list(map(int, total[:2])))
        self.counts["checked_listings"] += len(nodes) + 2

    def check_tokens(self):
        for issuer, token in self.tokens.items():
            for node in [issuer, self.gateway]:
                query = {"prefix": "static/", "continuation-token": token}
                if self.earlier_release < (0, 2, 0):
                    print(
                        "token of 0.1.0:",
                        find_elements("Message", self.send_request(node, "GET", "", 400, query={"list-type": "2", **query}).body),
                    )
                else:
                    require_equal(f"keys after the token of {issuer}", STATIC_KEYS[100:], self.cluster.list_keys(node, "data", query))
                    self.counts["continued_tokens"] += 1

    def check_access_keys(self):
        for access_key, read_status, write_status in [(self.read_key, 200, 403), (self.write_key, 200, 200), (self.revoked_key, 403, 403)]:
            self.send_request(1, "GET", STATIC_KEYS[-1], read_status, key=access_key)
            self.send_request(1, "PUT", STATIC_KEYS[-1], write_status, key=access_key, body=STATIC_KEYS[-1].encode())
            self.send_request(1, "PUT", "", 403, key=access_key, query={"lifecycle": ""}, body=EXPIRY_RULE)

    def check_manifests(self):
        arguments = ["ls", "s3://data/static/", "--output=resumed.txt"]
        result = self.run_client(BINARY, *arguments, "--resume")
        print("ls --resume:", result.stderr.strip())
        if self.earlier_release < (0, 3, 0) and result.returncode != 0:
            assert "without --resume" in result.stderr, result
            self.require_client_output(BINARY, *arguments)
        else:
            assert result.returncode == 0, result
        lines = (self.cluster.directory / "resumed.txt").read_text().splitlines()
        require_equal("resumed manifest", STATIC_KEYS, [line.split("\t")[0] for line in lines])
        self.put_object("static/added", b"added")
        self.put_object(STATIC_KEYS[1000], b"changed")
        map_parallel(self.delete_object, STATIC_KEYS[2000:2050])
        expected = ["changed\t01000", *(f"deleted\t{index:05}" for index in range(2000, 2050)), "added\tadded"]
        self.require_client_output(BINARY, "ls", "s3://data/static/", "--output=new.parquet")
        for name, new_side in itertools.product([*self.manifests, "resumed.txt"], ["s3://data/static/", "new.parquet"]):
            lines = self.require_client_output(BINARY, "diff", name, new_side).splitlines()
            require_equal(f"diff {name} {new_side}", expected, lines)
            self.counts["checked_diffs"] += 1

    def check_proxy_mismatch(self):
        """A proxy of another release than the nodes' must serve reads. It must refuse writes if one side precedes 0.4.0, and otherwise serve them."""
        self.send_request("proxy", "GET", STATIC_KEYS[0])
        for method, expected_status in (("PUT", 200), ("DELETE", 404)):
            if self.earlier_release >= (0, 4, 0):
                assert self.cluster.send_request("proxy", method, "/data/proxy-mismatch").status < 300
                assert self.cluster.send_request(0, "GET", "/data/proxy-mismatch").status == expected_status
                continue
            response = self.cluster.send_request("proxy", method, f"/data/{STATIC_KEYS[0]}")
            assert response.status >= 400 and b"pgrade" in response.body, response[:2]
        self.send_request(0, "GET", STATIC_KEYS[0])

    def check_later_clients(self):
        """Installing the package replaces the commands while the nodes still run the earlier release."""
        cluster = self.cluster
        cluster.binary = BINARY
        self.wait_until_healthy()
        if self.has_proxy:
            cluster.stop_nodes("proxy")
            cluster.start_proxy()
            self.check_proxy_mismatch()
        self.check_listings([0] + ["proxy"] * self.has_proxy)
        cluster.binary = self.earlier_binary

    def enable_versioning_and_expiry(self):
        """Return the states of the objects that have become noncurrent null versions."""
        document = b"<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>"
        self.send_request(0, "PUT", query={"versioning": ""}, body=document)
        states = {key: state for key, (state,) in self.allowed_states.items() if state}
        replaced_keys = [key for key in states if not key.startswith("static/")]
        map_parallel(self.delete_object, replaced_keys[::2])
        map_parallel(lambda key: self.put_object(key, b"new version"), replaced_keys[1::2])
        self.send_request(0, "PUT", query={"lifecycle": ""}, body=EXPIRY_RULE)
        assert wait_until(lambda: not self.cluster.list_keys(0, "data", {"prefix": "static/000"}), TIMEOUT_SECONDS), "no expiry"
        self.allowed_states.update({key: {None} for key in STATIC_KEYS[:100]})
        return {key: states[key] for key in replaced_keys + STATIC_KEYS[:100]}

    def check_null_versions(self, states):
        def check_version(key):
            response = self.send_request(self.gateway, "GET", key, query={"versionId": "null"})
            require_equal(f"null version of {key}", states[key], compute_state(response.body, response.headers["ETag"].strip('"')))

        self.counts["checked_null_versions"] += len(map_parallel(check_version, states))

    def run_checks(self, is_kill, is_partial):
        cluster, proxies = self.cluster, ["proxy"] * self.has_proxy
        self.prepare_earlier_cluster()
        if is_partial:
            self.check_later_clients()
            self.check_version_mismatch(self.gateway, BINARY)
            self.check_version_mismatch(3, BINARY)
        self.stop_under_load(is_kill)

        cluster.binary, cluster.server_flags = BINARY, ["--maintenance-lifecycle-interval=1s"]
        cluster.start_nodes(*cluster.nodes)
        self.require_command_output("status", "--check", "--wait", f"{TIMEOUT_SECONDS}s")
        self.check_tokens()
        self.check_objects(cluster.nodes + proxies)
        self.complete_upload(*self.open_upload)
        self.check_manifests()
        self.check_access_keys()
        self.check_listings(cluster.nodes + proxies)
        if proxies and not is_partial:
            self.check_proxy_mismatch()
        null_versions = self.enable_versioning_and_expiry()
        self.check_listings(cluster.nodes + proxies)

        cluster.server_flags = []
        for node in (self.gateway, 2):
            self.check_version_mismatch(node, self.earlier_binary)
            cluster.stop_nodes(node)
            cluster.start_nodes(node)
        self.wait_until_healthy()
        # Without node 2, a read needs the healed disks of node 1.
        cluster.stop_nodes(1, *proxies)
        for path in cluster.get_disks(1):
            cluster.empty_directory(path)
        cluster.start_nodes(1)
        cluster.start_proxy()
        self.wait_until_healthy()
        cluster.stop_nodes(2, signal_number=signal.SIGKILL)
        remaining_nodes = [0, 1, 3, self.gateway, "proxy"]
        self.check_objects(remaining_nodes)
        self.check_null_versions(null_versions)
        self.check_listings(remaining_nodes)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("earlier_executable", type=os.path.abspath)
    parser.add_argument("--kill", action="store_true", help="stop the earlier release with SIGKILL instead of SIGTERM")
    parser.add_argument("--partial", action="store_true", help="first upgrade only the proxy, the gateway and one storage node")
    arguments = parser.parse_args()
    with Cluster(node_count=4, disk_count=4, set_size=8, parity=2, gateway_count=1, binary=arguments.earlier_executable) as cluster:
        check = UpgradeCheck(cluster)
        check.run_checks(arguments.kill, arguments.partial)
    print("every check held:", json.dumps(check.counts, sort_keys=True))


if __name__ == "__main__":
    main()
