"""A local MinIO, boto3 clients, and the exit status convention. Loopback only."""

import contextlib
import os
import pathlib
import subprocess
import sys
import tempfile
import time
import traceback

import boto3
import botocore.config

BINARY = os.environ.get("SHARDWALK_BIN", "shardwalk")
IS_CONTROL = "--control" in sys.argv
MINIO_CREDENTIALS = ("test-user", "test-password")


def create_client(endpoint, credentials, **options):
    config = botocore.config.Config(s3={"addressing_style": "path"}, retries={"total_max_attempts": 1}, **options)
    return boto3.client(
        "s3", endpoint_url=endpoint, aws_access_key_id=credentials[0], aws_secret_access_key=credentials[1], region_name="us-east-1", config=config
    )


@contextlib.contextmanager
def start_minio(port=19500, **environment):
    """Yield the endpoint of an empty MinIO."""
    directory = pathlib.Path(tempfile.mkdtemp(prefix="minio-"))
    environment = {
        "PATH": os.environ["PATH"], "HOME": str(directory), "MINIO_ROOT_USER": MINIO_CREDENTIALS[0], "MINIO_ROOT_PASSWORD": MINIO_CREDENTIALS[1],
        "MINIO_UPDATE": "off", "MINIO_BROWSER": "off", "GOMAXPROCS": "2", **environment,
    }
    command = ["minio", "server", str(directory / "data"), "--quiet", "--address", f"127.0.0.1:{port}", "--console-address", f"127.0.0.1:{port + 1}"]
    process = subprocess.Popen(command, env=environment, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    try:
        endpoint = f"http://127.0.0.1:{port}"
        wait_for_store(endpoint, MINIO_CREDENTIALS)
        yield endpoint
    finally:
        process.kill()
        process.wait()


def wait_for_store(endpoint, credentials, timeout_seconds=60):
    deadline = time.monotonic() + timeout_seconds
    while True:
        try:
            return create_client(endpoint, credentials).list_buckets()
        except Exception:
            if time.monotonic() > deadline:
                raise
            time.sleep(0.2)


def create_environment(**profiles):
    """Return an environment with an empty home directory. Each of profiles is an (endpoint, credentials) pair."""
    home = pathlib.Path(tempfile.mkdtemp(prefix="home-"))
    (home / ".aws").mkdir()
    (home / ".aws" / "config").write_text("".join(
        f"[profile {name}]\nendpoint_url = {endpoint}\naws_access_key_id = {credentials[0]}\naws_secret_access_key = {credentials[1]}\nregion = us-east-1\n"
        for name, (endpoint, credentials) in profiles.items()
    ))
    return {"PATH": os.environ["PATH"], "HOME": str(home), "TMPDIR": tempfile.gettempdir(), "AWS_EC2_METADATA_DISABLED": "true"}


def run_shardwalk(environment, *arguments, timeout_seconds=120, **options):
    """Run the program, and print its exit status and the end of its output."""
    result = subprocess.run([BINARY, *map(str, arguments)], env=environment, capture_output=True, text=True, errors="replace", timeout=timeout_seconds, **options)
    print(f"$ shardwalk {' '.join(map(str, arguments))} -> {result.returncode}\n{result.stdout[-1500:]}{result.stderr[-1500:]}".rstrip())
    return result


def exit_with_verdict(check):
    """check returns (is_broken, message). An exception gives status 2."""
    try:
        is_broken, message = check()
    except BaseException as error:
        traceback.print_exc(file=sys.stdout)
        print(f"inconclusive: {error!r}")
        sys.exit(2)
    print(("BUG: " if is_broken else "held: ") + message)
    sys.exit(int(is_broken))
