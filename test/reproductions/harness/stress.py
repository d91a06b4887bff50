"""A local Shardwalk cluster, and closed-loop S3 clients without retries, each group in its own process."""

import asyncio
import base64
import collections
import functools
import hashlib
import hmac
import json
import multiprocessing
import os
import re
import resource
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import urllib.parse
import urllib.request

BINARY = os.environ.get("SHARDWALK_BIN", "shardwalk")
IS_CONTROL = "--control" in sys.argv
os.environ["AWS_EC2_METADATA_DISABLED"] = "true"
resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
sys.excepthook = lambda *error: (sys.__excepthook__(*error), os._exit(2))
OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))
# The defaults of `shardwalk server`, which `shardwalk dev` lowers.
SERVER_DEFAULTS = "--runtime-memory-limit-bytes 1536MiB --listing-memory-cache-bytes 512MiB --storage-disk-cache-bytes 256MiB"


class Cluster:
    """NODE_CORES, if set, is a core list for taskset."""

    def __init__(self, flags):
        self.flags, self.children = flags.split(), []

    def __enter__(self):
        self.directory = tempfile.mkdtemp(prefix="stress-")
        self.data_directory = self.directory + "/cluster"
        self.command_prefix = ["taskset", "-c", os.environ["NODE_CORES"]] if "NODE_CORES" in os.environ else []
        self.nodes = []
        self.process = subprocess.Popen(
            self.command_prefix
            + [BINARY, "dev", "--data-dir", self.data_directory, "--base-port", os.environ.get("BASE_PORT", "19000")]
            + self.flags,
            stdout=open(self.directory + "/dev.log", "w"),
            stderr=subprocess.STDOUT,
        )
        signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
        while not os.path.exists(self.data_directory + "/dev.json"):
            if self.process.poll() is not None:
                print(open(self.directory + "/dev.log").read())
                shutil.rmtree(self.directory)
                raise RuntimeError(f"shardwalk dev exited with status {self.process.returncode}")
            time.sleep(0.1)
        info = json.load(open(self.data_directory + "/dev.json"))
        self.nodes, self.root_key = info["nodes"], (info["access_key"], info["secret_key"])
        self.ports = [int(node["endpoint"].rsplit(":", 1)[1]) for node in self.nodes]
        return self

    def __exit__(self, *_):
        for child in multiprocessing.active_children() + self.children:
            child.kill()
        for node in self.nodes:
            try:
                os.kill(node["pid"], signal.SIGKILL)
            except ProcessLookupError:
                pass
        self.process.terminate()
        self.process.wait()
        if "LOG_DIRECTORY" in os.environ:
            os.makedirs(os.environ["LOG_DIRECTORY"], exist_ok=True)
            for node in self.nodes:
                shutil.copy(f"{self.data_directory}/{node['name']}/server.log", f"{os.environ['LOG_DIRECTORY']}/{node['name']}.log")
        shutil.rmtree(self.directory, ignore_errors=True)

    def start_command(self, arguments):
        self.children.append(
            subprocess.Popen(
                [BINARY] + arguments.split() + ["--dev-dir", self.data_directory],
                stdout=subprocess.PIPE,
                stderr=subprocess.STDOUT,
                text=True,
            )
        )
        return self.children[-1]

    def run_command(self, arguments):
        return self.start_command(arguments).communicate()[0]

    def add_key(self):
        created = json.loads(self.run_command("key add --admin --json"))
        return tuple(next(value for name, value in created.items() if re.search(pattern, name)) for pattern in ("^(access|id)", "secret"))

    def send_request(self, method, path, node_index=0, **options):
        return asyncio.run(Client(self.ports[node_index], self.root_key).send(method, path, **options))

    def read_metrics(self, node_index):
        text = OPENER.open(self.nodes[node_index]["metrics_url"], timeout=20).read().decode()
        return {line.rsplit(" ", 1)[0]: float(line.rsplit(" ", 1)[1]) for line in text.splitlines() if line[0] != "#"}

    def sum_metrics(self, pattern, node_indexes=None):
        sums = collections.Counter()
        for node_index in node_indexes or range(len(self.nodes)):
            sums.update({name: value for name, value in self.read_metrics(node_index).items() if re.search(pattern, name)})
        return {name.replace("shardwalk_", ""): round(value, 2) for name, value in sums.items() if value}

    def read_memory_mib(self, field="VmHWM"):
        return [int(re.search(field + r":\s+(\d+)", open(f"/proc/{node['pid']}/status").read())[1]) >> 10 for node in self.nodes]


@functools.cache
def derive_signing_key(secret, scope):
    key = b"AWS4" + secret.encode()
    for message in scope.split("/"):
        key = hmac.digest(key, message.encode(), "sha256")
    return key


Response = collections.namedtuple("Response", "outcome headers body")


class Client:
    """One keep-alive connection."""

    def __init__(self, port, key):
        self.port, self.key, self.writer = port, key, None

    def build_header(self, method, path, query, headers, body_size):
        timestamp = time.strftime("%Y%m%dT%H%M%SZ", time.gmtime())
        scope = timestamp[:8] + "/us-east-1/s3/aws4_request"
        signed = sorted(
            {"host": f"127.0.0.1:{self.port}", "x-amz-date": timestamp, "x-amz-content-sha256": "UNSIGNED-PAYLOAD", **headers}.items()
        )
        names, path = ";".join(name for name, _ in signed), urllib.parse.quote(path)
        query = urllib.parse.urlencode(sorted(query.items()), quote_via=urllib.parse.quote)
        canonical = f"{method}\n{path}\n{query}\n" + "".join(f"{name}:{value}\n" for name, value in signed) + f"\n{names}\nUNSIGNED-PAYLOAD"
        signature = hmac.digest(
            derive_signing_key(self.key[1], scope),
            f"AWS4-HMAC-SHA256\n{timestamp}\n{scope}\n{hashlib.sha256(canonical.encode()).hexdigest()}".encode(),
            "sha256",
        ).hex()
        return (
            f"{method} {path}{'?' * bool(query)}{query} HTTP/1.1\r\n"
            + "".join(f"{name}: {value}\r\n" for name, value in signed)
            + f"Authorization: AWS4-HMAC-SHA256 Credential={self.key[0]}/{scope}, SignedHeaders={names}, Signature={signature}\r\nContent-Length: {body_size}\r\n\r\n"
        ).encode()

    def close(self):
        if self.writer:
            self.writer.transport.abort()
        self.writer = None

    async def send(self, method, path, query={}, headers={}, body=b"", timeout=60, bytes_per_second=None, keeps_body=True):
        """The outcome is the status, followed by the first error code of the body, or the name of an exception."""
        try:
            async with asyncio.timeout(timeout):
                return await self.exchange(method, path, query, headers, body, bytes_per_second, keeps_body)
        except (OSError, EOFError, TimeoutError) as error:
            self.close()
            return Response(type(error).__name__, {}, b"")

    async def exchange(self, method, path, query, headers, body, bytes_per_second, keeps_body):
        if not self.writer or self.reader.at_eof():
            self.reader, self.writer = await asyncio.open_connection("127.0.0.1", self.port, limit=1 << 18)
        self.writer.write(self.build_header(method, path, query, headers, len(body)))
        chunk_size = 1 << 15 if bytes_per_second else 1 << 18
        for offset in range(0, len(body), chunk_size):
            self.writer.write(memoryview(body)[offset : offset + chunk_size])
            await self.writer.drain()
            if bytes_per_second:
                await asyncio.sleep(chunk_size / bytes_per_second)
        lines = (await self.reader.readuntil(b"\r\n\r\n")).decode().split("\r\n")[:-2]
        status, fields, parts = (
            lines[0].split()[1],
            {name.lower(): value for name, value in (line.split(": ", 1) for line in lines[1:])},
            [],
        )
        if "transfer-encoding" in fields and method != "HEAD":
            while not parts or parts[-1]:
                parts.append((await self.reader.readexactly(int(await self.reader.readline(), 16) + 2))[:-2])
        elif method != "HEAD":
            remaining_size = int(fields.get("content-length", 0))
            while remaining_size:
                part = await self.reader.read(min(remaining_size, chunk_size))
                if not part:
                    raise EOFError
                remaining_size -= len(part)
                parts += [part] * (keeps_body or status >= "300")
                if bytes_per_second:
                    await asyncio.sleep(len(part) / bytes_per_second)
        if fields.get("connection") == "close":
            self.close()
        content = b"".join(parts)
        code = (status >= "300" or method != "GET") and re.search(rb"<Code>(\w+)", content)
        return Response(status + (" " + code[1].decode() if code else ""), fields, content)

    def delete_objects(self, bucket, keys, **options):
        body = ("<Delete><Quiet>true</Quiet>" + "".join(f"<Object><Key>{key}</Key></Object>" for key in keys) + "</Delete>").encode()
        return self.send(
            "POST",
            "/" + bucket,
            query={"delete": ""},
            headers={"content-md5": base64.b64encode(hashlib.md5(body).digest()).decode()},
            body=body,
            **options,
        )


Sample = collections.namedtuple("Sample", "start latency outcome")


class Load:
    """Each of worker_count workers awaits operation(client, worker_index, iteration) until duration or iteration_count is reached."""

    def __init__(self, name, ports, key, worker_count, operation, duration=1e9, iteration_count=10**9, pause=0):
        self.name = name
        self.pipe, sender = multiprocessing.Pipe(False)

        async def run_workers():
            samples, start_time = [], time.monotonic()

            async def run_worker(worker_index):
                client = Client(ports[worker_index % len(ports)], key)
                for iteration in range(iteration_count):
                    if (start := time.monotonic() - start_time) >= duration:
                        break
                    result = await operation(client, worker_index, iteration)
                    samples.append(Sample(start, time.monotonic() - start_time - start, getattr(result, "outcome", result)))
                    if pause or samples[-1].outcome.endswith("Error"):
                        await asyncio.sleep(pause or 0.05)
                client.close()

            await asyncio.gather(*map(run_worker, range(worker_count)))
            sender.send(samples)

        multiprocessing.get_context("fork").Process(target=lambda: asyncio.run(run_workers()), daemon=True).start()
        sender.close()

    def wait_for_summary(self, is_printed=True):
        self.samples = self.pipe.recv()
        self.outcomes = collections.Counter(sample.outcome for sample in self.samples)
        latencies = sorted(sample.latency for sample in self.samples)
        self.success_count = sum(count for outcome, count in self.outcomes.items() if outcome in ("200", "204", "206"))
        self.success_ratio, self.rate = (
            self.success_count / len(latencies),
            self.success_count / max(sample.start + sample.latency for sample in self.samples),
        )
        self.median, self.p99, self.maximum = latencies[len(latencies) // 2], latencies[len(latencies) * 99 // 100], latencies[-1]
        if is_printed:
            print(
                f"{self.name:34} {self.rate:8.1f}/s p50={self.median:.3f} p99={self.p99:.3f} max={self.maximum:.3f} {dict(self.outcomes)}",
                flush=True,
            )
        return self


def start_duty_cycle(pid, run_time, stop_time):
    """Returns a function that ends the cycle and resumes pid."""

    def run_cycle():
        while True:
            os.kill(pid, signal.SIGSTOP)
            time.sleep(stop_time)
            os.kill(pid, signal.SIGCONT)
            time.sleep(run_time)

    process = multiprocessing.get_context("fork").Process(target=run_cycle, daemon=True)
    process.start()
    return lambda: (process.kill(), process.join(), os.kill(pid, signal.SIGCONT))


def set_slowdown(cluster, factor, node_indexes=None):
    for node_index in node_indexes or range(len(cluster.nodes)):
        for disk in cluster.nodes[node_index]["disks"]:
            assert (
                cluster.send_request("POST", "/-/admin/fault", node_index, query={"disk": disk["path"], "slowdown": factor}).outcome
                == "200"
            )
