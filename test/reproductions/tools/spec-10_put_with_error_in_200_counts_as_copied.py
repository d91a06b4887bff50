"""A PUT that gets status 200, an Error document and no ETag counts as copied, and --delete then removes the only copy of a renamed file.

botocore raises an error for the same reply. --control has a store that never fails.
"""

import pathlib
import tempfile

from botocore.exceptions import ClientError

from harness.mock_store import start_mock_store
from harness.other_stores import IS_CONTROL, MINIO_CREDENTIALS, create_client, create_environment, exit_with_verdict, run_shardwalk


def check_sync():
    source = pathlib.Path(tempfile.mkdtemp())
    (source / "old-name").write_text("content")
    with start_mock_store(fails_put=lambda key: not IS_CONTROL and key == "new-name") as endpoint:
        client, environment = create_client(endpoint, MINIO_CREDENTIALS), create_environment(store=(endpoint, MINIO_CREDENTIALS))
        if not IS_CONTROL:
            try:
                client.put_object(Bucket="backup", Key="new-name", Body=b"content")
            except ClientError as error:
                print("boto3:", error)
        command = ["sync", source, "s3://backup", "--profile", "store", "--delete"]
        assert run_shardwalk(environment, *command).returncode == 0
        (source / "old-name").rename(source / "new-name")
        status = run_shardwalk(environment, *command).returncode
        keys = [entry["Key"] for entry in client.list_objects_v2(Bucket="backup").get("Contents", [])]
        return keys != ["new-name" if status == 0 else "old-name"], f"the exit status is {status}, and the destination has the keys {keys}"


exit_with_verdict(check_sync)
