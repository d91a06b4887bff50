"""SeaweedFS lists "reads/1" before "reads.txt". `ls` and `sync` then fail, also for a bucket that `sync` has just filled.

--seaweedfs uses the real store. --control names the file "summary.txt".
"""

import pathlib
import tempfile

from harness.mock_store import start_seaweedfs
from harness.other_stores import IS_CONTROL, MINIO_CREDENTIALS, create_client, create_environment, exit_with_verdict, run_shardwalk


def check_tools():
    source, restored = pathlib.Path(tempfile.mkdtemp()), pathlib.Path(tempfile.mkdtemp())
    (source / "reads").mkdir()
    names = ["reads/1", "summary.txt" if IS_CONTROL else "reads.txt"]
    for name in names:
        (source / name).write_text(name)
    with start_seaweedfs() as endpoint:
        client, environment = create_client(endpoint, MINIO_CREDENTIALS), create_environment(store=(endpoint, MINIO_CREDENTIALS))
        client.create_bucket(Bucket="backup")
        assert run_shardwalk(environment, "sync", source, "s3://backup", "--profile", "store").returncode == 0
        assert sorted(entry["Key"] for entry in client.list_objects_v2(Bucket="backup")["Contents"]) == sorted(names)
        commands = {"second backup": ["sync", source, "s3://backup"], "restore": ["sync", "s3://backup", restored], "ls": ["ls", "s3://backup"]}
        failed = [label for label, command in commands.items() if run_shardwalk(environment, *command, "--profile", "store").returncode != 0]
        restored_count = sum((restored / name).exists() for name in names)
        return bool(failed) or restored_count != 2, f"after a successful backup, the failed commands are {failed}, and {restored_count} of 2 files were restored"


exit_with_verdict(check_tools)
