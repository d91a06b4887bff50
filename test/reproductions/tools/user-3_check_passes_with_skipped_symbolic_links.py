"""sync and sync --check must not both succeed while the bucket lacks, or has stale content for, the source's linked files.

Following the links passes, and so does a nonzero exit status. --control uses regular files.
"""

import shutil

from harness.dev_cluster import Cluster
from harness.user_commands import IS_CONTROL, read_object, run_reproduction, run_shardwalk, send_checked_request


def reproduce():
    with Cluster() as cluster:
        send_checked_request(cluster, "PUT", "/results")
        send_checked_request(cluster, "PUT", "/results/calls.vcf", body=b"stale calls")
        work, published = cluster.directory / "work", cluster.directory / "published"
        contents = {"calls.vcf": b"corrected calls", "reads.bam": b"reads", "fastq/lane1.fastq": b"lane 1"}
        for name, content in contents.items():
            (work / name).parent.mkdir(parents=True, exist_ok=True)
            (work / name).write_bytes(content)
        if IS_CONTROL:
            shutil.copytree(work, published)
        else:
            published.mkdir()
            for target in work.iterdir():
                (published / target.name).symlink_to(target)
        sync_status = run_shardwalk(cluster, "sync", published, "s3://results", "--json").returncode
        check_status = run_shardwalk(cluster, "sync", published, "s3://results", "--check").returncode
        wrong_names = [name for name, content in contents.items() if read_object(cluster, f"/results/{name}") != content]
        return (
            bool(wrong_names) and sync_status == 0 and check_status == 0,
            f"sync exited with {sync_status} and --check with {check_status}; missing or stale in the bucket: {wrong_names}",
        )


run_reproduction(reproduce)
