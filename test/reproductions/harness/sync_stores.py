"""MinIO, mounted file systems and source trees for runs of sync."""

import contextlib
import os
import pathlib
import subprocess
import sys
import tempfile
import time
import traceback
import urllib.request

BINARY = os.environ.get("SHARDWALK_BIN", "shardwalk")
IS_CONTROL = "--control" in sys.argv
MINIO_PORT = 19391


def run_main(check):
    """check takes a temporary directory, and returns whether the bug shows and a message. An exception gives status 2."""
    try:
        with tempfile.TemporaryDirectory() as directory:
            has_bug, message = check(pathlib.Path(directory))
    except Exception as error:
        traceback.print_exc()
        print(f"INCONCLUSIVE: {error!r}", flush=True)
        sys.exit(2)
    print(("BUG: " if has_bug else "OK: ") + message)
    sys.exit(1 if has_bug else 0)


def run_sync(*arguments, environment=None):
    result = subprocess.run([BINARY, "sync", *map(str, arguments)], env=environment, capture_output=True, text=True, timeout=60)
    print(f"sync {' '.join(map(str, arguments))}: exit status {result.returncode}\n{result.stdout}{result.stderr}", end="", flush=True)
    return result


def write_files(directory, *names):
    for name in names:
        (directory / name).parent.mkdir(parents=True, exist_ok=True)
        (directory / name).write_text("content")
    return directory


def list_files(directory):
    return sorted(str(path.relative_to(directory)) for path in directory.rglob("*") if ".shardwalk" not in path.parts and path.is_file())


def wait_until(predicate, timeout_seconds=60):
    deadline = time.monotonic() + timeout_seconds
    while not predicate():
        if time.monotonic() > deadline:
            raise TimeoutError(f"the condition did not hold within {timeout_seconds} s")
        time.sleep(0.1)


@contextlib.contextmanager
def start_minio(directory, credentials):
    """Yield the endpoint of a MinIO on loopback whose root key is credentials."""
    endpoint = f"http://127.0.0.1:{MINIO_PORT}"

    def is_ready():
        with contextlib.suppress(OSError):
            return urllib.request.urlopen(endpoint + "/minio/health/cluster", timeout=2).status == 200

    settings = {"MINIO_ROOT_USER": credentials[0], "MINIO_ROOT_PASSWORD": credentials[1], "MINIO_UPDATE": "off", "MINIO_BROWSER": "off"}
    process = subprocess.Popen(
        ["minio", "server", "--address", f"127.0.0.1:{MINIO_PORT}", directory / "minio"],
        env={**os.environ, **settings, "HOME": str(directory)},
        stdout=subprocess.DEVNULL,
        stderr=subprocess.DEVNULL,
    )
    try:
        wait_until(is_ready)
        yield endpoint
    finally:
        process.kill()
        process.wait()
