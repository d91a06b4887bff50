"""A key without --manage-versions turns versioning off by deleting and creating a bucket that is still empty. --control leaves that step out."""

import contextlib
import subprocess

from botocore.exceptions import ClientError

from harness.dev_cluster import Cluster
from harness.other_stores import BINARY, IS_CONTROL, create_client, create_environment, exit_with_verdict


def check_history():
    with Cluster() as cluster:
        admin = create_client(cluster.endpoint, cluster.credentials)
        admin.create_bucket(Bucket="results")
        admin.put_bucket_versioning(Bucket="results", VersioningConfiguration={"Status": "Enabled"})
        command = [BINARY, "key", "add", "--dev-dir", cluster.data_directory, "--read-write", "results"]
        variables = dict(line.split("=", 1) for line in subprocess.check_output(command, env=create_environment(), text=True).split())
        pipeline = create_client(cluster.endpoint, (variables["AWS_ACCESS_KEY_ID"], variables["AWS_SECRET_ACCESS_KEY"]))
        if not IS_CONTROL:  # As in `aws s3 rb --force; aws s3 mb` at the start of a job.
            with contextlib.suppress(ClientError):
                pipeline.delete_bucket(Bucket="results")
            pipeline.create_bucket(Bucket="results")
        admin.put_object(Bucket="results", Key="report", Body=b"content")
        pipeline.delete_object(Bucket="results", Key="report")
        status = admin.get_bucket_versioning(Bucket="results").get("Status")
        version_count = len(admin.list_object_versions(Bucket="results").get("Versions", []))
        return version_count == 0, f"the versioning status is {status}, and {version_count} of 1 versions remain after a delete by the --read-write key"


exit_with_verdict(check_history)
