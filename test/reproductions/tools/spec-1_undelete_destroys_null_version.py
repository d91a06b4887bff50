"""`undelete` on a MinIO bucket whose versioning is suspended destroys each key's version "null". --control leaves versioning enabled."""

from harness.other_stores import IS_CONTROL, MINIO_CREDENTIALS, create_client, create_environment, exit_with_verdict, run_shardwalk, start_minio

BUCKET = "results"


def read_all_versions(client):
    versions = client.list_object_versions(Bucket=BUCKET).get("Versions", [])
    return {client.get_object(Bucket=BUCKET, Key=version["Key"], VersionId=version["VersionId"])["Body"].read() for version in versions}


def check_undelete():
    with start_minio() as endpoint:
        client, environment = create_client(endpoint, MINIO_CREDENTIALS), create_environment(store=(endpoint, MINIO_CREDENTIALS))
        client.create_bucket(Bucket=BUCKET)
        client.put_object(Bucket=BUCKET, Key="a", Body=b"a: written before versioning")
        client.put_bucket_versioning(Bucket=BUCKET, VersioningConfiguration={"Status": "Enabled"})
        for key in ("a", "b"):
            client.put_object(Bucket=BUCKET, Key=key, Body=f"{key}: deleted by mistake".encode())
            client.delete_object(Bucket=BUCKET, Key=key)
        if not IS_CONTROL:
            client.put_bucket_versioning(Bucket=BUCKET, VersioningConfiguration={"Status": "Suspended"})
        client.put_object(Bucket=BUCKET, Key="b", Body=b"b: current object")
        expected_contents = read_all_versions(client)
        assert len(expected_contents) == 4, expected_contents
        for flags in ([], ["--overwrite"]):
            run_shardwalk(environment, "undelete", f"s3://{BUCKET}", "--since", "1h", "--profile", "store", *flags)
            print("contents that no version has:", sorted(expected_contents - read_all_versions(client)))
        lost_contents = sorted(expected_contents - read_all_versions(client))
        return bool(lost_contents), f"undelete destroyed {len(lost_contents)} of 4 versions: {lost_contents}"


exit_with_verdict(check_undelete)
