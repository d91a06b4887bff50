"""On a machine with /etc/shardwalk, a command that is given a read-only access key must not delete objects with the root key.

/etc is overlaid in a private mount namespace. --control also sets AWS_ENDPOINT_URL.
"""

import os
import subprocess

from harness.dev_cluster import Cluster
from harness.user_commands import IS_CONTROL, add_access_key, read_object, run_reproduction, run_shardwalk, send_checked_request


def reproduce():
    os.unshare(os.CLONE_NEWNS)
    subprocess.run(["mount", "--make-rprivate", "/"], check=True)
    with Cluster() as cluster:
        send_checked_request(cluster, "PUT", "/results")
        paths = [f"/results/p001/{index}.bam" for index in range(20)]
        for path in paths:
            send_checked_request(cluster, "PUT", path, body=b"reads")
        access_key, secret_key = add_access_key(cluster, "--read-only", "results")
        source, upper_directory, work_directory = (cluster.directory / name for name in ("source", "upper", "work"))
        for directory in (source, upper_directory, work_directory):
            directory.mkdir()
        (source / "notes.txt").write_text("notes")
        (upper_directory / "shardwalk").symlink_to(cluster.data_directory)
        subprocess.run(["mount", "-t", "overlay", "overlay", "-o", f"lowerdir=/etc,upperdir={upper_directory},workdir={work_directory}", "/etc"], check=True)
        try:
            result = run_shardwalk(
                cluster, "sync", source, "s3://results", "--delete",
                AWS_ACCESS_KEY_ID=access_key, AWS_SECRET_ACCESS_KEY=secret_key, AWS_ENDPOINT_URL=cluster.endpoint if IS_CONTROL else None,
            )
        finally:
            subprocess.run(["umount", "--lazy", "/etc"], check=True)
        deleted_count = sum(read_object(cluster, path) is None for path in paths)
        return deleted_count > 0, f"with a read-only key, sync exited with {result.returncode} and deleted {deleted_count} of {len(paths)} objects"


run_reproduction(reproduce)
