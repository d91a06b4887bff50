"""A bucket that is restored from per-project backups must have only the original keys, and the same backup command must work on it.

--control backs up the whole bucket with one command.
"""

from harness.dev_cluster import Cluster
from harness.user_commands import IS_CONTROL, run_reproduction, run_shardwalk, send_checked_request

PROJECTS = ("p001", "p002")


def reproduce():
    with Cluster() as cluster:
        for bucket in ("results", "restored"):
            send_checked_request(cluster, "PUT", f"/{bucket}")
        keys = {f"{project}/reads.bam" for project in PROJECTS}
        for key in keys:
            send_checked_request(cluster, "PUT", f"/results/{key}", body=b"reads")
        backup = cluster.directory / "backup"
        for prefix in [""] if IS_CONTROL else PROJECTS:
            run_shardwalk(cluster, "sync", f"s3://results/{prefix}", backup / prefix, must_succeed=True)
        run_shardwalk(cluster, "sync", backup, "s3://restored", must_succeed=True)
        listing = run_shardwalk(cluster, "ls", "s3://restored", must_succeed=True).stdout
        extra_keys = sorted({line.split("\t")[0] for line in listing.splitlines()} - keys)
        backup_status = run_shardwalk(cluster, "sync", "s3://restored/p001", cluster.directory / "next-backup").returncode
        return bool(extra_keys) or backup_status != 0, f"the restore added the keys {extra_keys}, and the next backup of p001 exited with {backup_status}"


run_reproduction(reproduce)
