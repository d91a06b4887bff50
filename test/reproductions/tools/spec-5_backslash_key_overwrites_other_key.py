"""SeaweedFS stores the key "a\\b" as "a/b". A sync to it exits with 0 after overwriting "a/b", and --delete removes the copy of "c\\d".

--seaweedfs uses the real store. --control has "_" instead of the backslash.
"""

import pathlib
import tempfile

from botocore.exceptions import ClientError

from harness.mock_store import start_seaweedfs
from harness.other_stores import IS_CONTROL, MINIO_CREDENTIALS, create_client, create_environment, exit_with_verdict, run_shardwalk


def read_object(client, key):
    try:
        return client.get_object(Bucket="backup", Key=key)["Body"].read()
    except ClientError as error:
        assert error.response["Error"]["Code"] == "NoSuchKey", error
        return None


def check_sync():
    separator, source = "_" if IS_CONTROL else "\\", pathlib.Path(tempfile.mkdtemp())
    (source / "a").mkdir()
    with start_seaweedfs() as endpoint:
        client, environment = create_client(endpoint, MINIO_CREDENTIALS), create_environment(store=(endpoint, MINIO_CREDENTIALS))
        client.create_bucket(Bucket="backup")
        command, contents = ["sync", source, "s3://backup", "--profile", "store", "--delete"], {"a/b": b"content of a/b"}
        (source / "a/b").write_bytes(contents["a/b"])
        assert run_shardwalk(environment, *command).returncode == 0
        for name in (f"a{separator}b", f"c{separator}d"):
            contents[name] = b"other content"
            (source / name).write_bytes(contents[name])
        statuses = [run_shardwalk(environment, *command).returncode for _ in range(2)]
        # After a failed run, only the object that was already copied must be intact.
        actual = {name: read_object(client, name) for name in (contents if statuses[-1] == 0 else ["a/b"])}
        wrong = {name: content for name, content in actual.items() if content != contents[name]}
        return bool(wrong), f"the exit statuses are {statuses}, and the wrong objects are {wrong}"


exit_with_verdict(check_sync)
