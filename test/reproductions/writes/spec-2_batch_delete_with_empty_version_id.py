"""DeleteObjects with an empty VersionId deletes the current object. --control sends a malformed VersionId instead."""

from botocore.exceptions import ClientError

from harness.dev_cluster import Cluster
from harness.other_stores import IS_CONTROL, create_client, exit_with_verdict


def check_batch_delete():
    version_id, deleted_buckets = "malformed" if IS_CONTROL else "", []
    with Cluster() as cluster:
        client = create_client(cluster.endpoint, cluster.credentials)
        for bucket in ("unversioned", "versioned"):
            client.create_bucket(Bucket=bucket)
            if bucket == "versioned":
                client.put_bucket_versioning(Bucket=bucket, VersioningConfiguration={"Status": "Enabled"})
            client.put_object(Bucket=bucket, Key="key", Body=b"current")
            single_status = cluster.send_request("DELETE", f"/{bucket}/key", [("versionId", version_id)]).status
            assert single_status == 400, f"DeleteObject with versionId={version_id!r} got {single_status}, expected 400"
            try:
                response = client.delete_objects(Bucket=bucket, Delete={"Objects": [{"Key": "key", "VersionId": version_id}]})
                print(bucket, {name: response.get(name) for name in ("Deleted", "Errors")})
            except ClientError as error:
                print(bucket, error)
            if cluster.send_request("HEAD", f"/{bucket}/key").status == 404:
                deleted_buckets.append(bucket)
    return bool(deleted_buckets), f"DeleteObjects with VersionId {version_id!r} deleted the current object in the buckets {deleted_buckets}"


exit_with_verdict(check_batch_delete)
