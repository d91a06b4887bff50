"""Every backup of a bucket with a directory marker fails on a mount that refuses extended attributes without ENOTSUP.

It needs mergerfs, bindfs and /dev/fuse. --control mounts both with their default options.
"""

import pathlib
import subprocess

from harness.access_requests import require_status, run_reproduction
from harness.isolated_cluster import IS_CONTROL, Cluster

MOUNT_OPTIONS = {"mergerfs": ["-o", "xattr=noattr"], "bindfs": ["--xattr-ro"]}


def back_up_twice(cluster: Cluster, program: str) -> list[int]:
    backing_directory, mount_point = (pathlib.Path(cluster.directory, f"{program}-{name}") for name in ("backing", "mount"))
    backing_directory.mkdir()
    mount_point.mkdir()
    subprocess.run([program, *([] if IS_CONTROL else MOUNT_OPTIONS[program]), backing_directory, mount_point], check=True)
    try:
        results = [cluster.run_command("sync", "s3://results", str(mount_point), "--delete") for _ in range(2)]
        print(results[-1].stderr)
        return [result.returncode for result in results]
    finally:
        subprocess.run(["umount", "--lazy", mount_point], check=True)


def main() -> tuple[bool, str]:
    with Cluster() as cluster:
        cluster.put_objects("results", ["run/report.txt"])
        require_status(cluster.send_request(cluster.endpoints[0], "PUT", "/results/run/", body=b""))
        statuses = {program: back_up_twice(cluster, program) for program in MOUNT_OPTIONS}
        return any(map(any, statuses.values())), f"exit statuses of two runs: {statuses}"


run_reproduction(main)
