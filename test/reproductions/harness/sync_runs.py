"""Runs of sync and the listing tools against `shardwalk dev`."""

import fcntl
import os
import re
import struct
import subprocess
import sys
import time
import traceback

from harness.dev_cluster import BINARY, Cluster, quote_path  # noqa: F401

IS_CONTROL = "--control" in sys.argv
BUG, HELD, INCONCLUSIVE = 1, 0, 2
FS_IOC_SHUTDOWN, SHUTDOWN_WITHOUT_LOG_FLUSH = 0x8004587D, 2


def run_main(main):
    """Exit with the status that main returns beside its message, or with 2 after an exception."""
    try:
        status, message = main()
    except BaseException as error:
        traceback.print_exc()
        status, message = INCONCLUSIVE, f"inconclusive: {error!r}"
    sys.stderr.flush()
    print(message, flush=True)
    os._exit(status)


def send_checked(cluster, method, path, *arguments, **options):
    response = cluster.send_request(method, path, *arguments, **options)
    assert response.status < 300, (method, path, response.status, response.body[:300])
    return response


def run_tool(cluster, *arguments, timeout_seconds=150, **variables):
    result = subprocess.run([BINARY, *map(str, arguments)], env={**cluster.get_environment(), **variables}, capture_output=True, text=True, timeout=timeout_seconds)
    print("$ shardwalk", *arguments, "-> exit", result.returncode, "\n", result.stdout[-600:], result.stderr[-900:], flush=True)
    return result


def start_tool(cluster, *arguments, **options):
    return subprocess.Popen([BINARY, *map(str, arguments)], env=cluster.get_environment(), text=True, **options)


def wait_until(predicate, timeout_seconds=30):
    deadline = time.monotonic() + timeout_seconds
    while not (result := predicate()):
        assert time.monotonic() < deadline, f"the condition was not met within {timeout_seconds} s"
        time.sleep(0.02)
    return result


def list_uploads(cluster, bucket):
    return re.findall(r"<UploadId>([^<]+)</UploadId>", send_checked(cluster, "GET", f"/{bucket}", [("uploads", "")]).body.decode())


class LoopVolume:
    """An ext4 file system on a loop device, mounted at path."""

    def __init__(self, path, size_bytes):
        self.path, self.image_path = path, f"{path}.image"
        with open(self.image_path, "wb") as image:
            image.truncate(size_bytes)
        subprocess.run(["mkfs.ext4", "-q", "-m", "0", self.image_path], check=True)
        os.mkdir(path)

    def __enter__(self):
        subprocess.run(["mount", "-o", "loop", self.image_path, self.path], check=True)
        return self

    def __exit__(self, *_):
        subprocess.run(["umount", self.path], check=True)

    def cut_power(self):
        """Drop all writes that are not on the device yet. The file system then needs remount."""
        descriptor = os.open(self.path, os.O_RDONLY)
        fcntl.ioctl(descriptor, FS_IOC_SHUTDOWN, struct.pack("I", SHUTDOWN_WITHOUT_LOG_FLUSH))
        os.close(descriptor)

    def remount(self):
        self.__exit__()
        self.__enter__()
