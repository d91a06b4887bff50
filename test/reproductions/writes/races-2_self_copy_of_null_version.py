"""In an unversioned bucket, a copy of KEY?versionId=null onto KEY undoes a concurrent acknowledged PUT or DELETE. No fault is needed.

--control copies KEY without the version id.
"""

import itertools
import random
import sys
import time
import traceback
from concurrent.futures import ThreadPoolExecutor

import boto3
from botocore.config import Config
from botocore.exceptions import ClientError

from harness.dev_cluster import Cluster

BUCKET, OLD_BODY, NEW_BODY = "results", b"o" * (4 << 20), b"new"
ROUND_COUNT = 15


def copy_in_one_request(client, key, source):
    client.copy_object(Bucket=BUCKET, Key=key, CopySource=source, MetadataDirective="REPLACE", Metadata={"owner": "audit"})


def copy_in_parts(client, key, source):
    upload = {"Bucket": BUCKET, "Key": key, "UploadId": client.create_multipart_upload(Bucket=BUCKET, Key=key)["UploadId"]}
    etag = client.upload_part_copy(**upload, PartNumber=1, CopySource=source)["CopyPartResult"]["ETag"]
    client.complete_multipart_upload(**upload, MultipartUpload={"Parts": [{"PartNumber": 1, "ETag": etag}]})


def run_race(client, pool, key, copy_object, is_delete):
    """Return whether the key has its old content after the copy and the acknowledged write have both ended."""
    client.put_object(Bucket=BUCKET, Key=key, Body=OLD_BODY)
    source = {"Bucket": BUCKET, "Key": key} | ({} if "--control" in sys.argv else {"VersionId": "null"})
    copy = pool.submit(copy_object, client, key, source)
    time.sleep(random.uniform(0.005, 0.03))
    if is_delete:
        client.delete_object(Bucket=BUCKET, Key=key)
    else:
        client.put_object(Bucket=BUCKET, Key=key, Body=NEW_BODY)
    try:
        copy.result()
    except ClientError as error:
        assert error.response["ResponseMetadata"]["HTTPStatusCode"] in (404, 409, 503), error
    try:
        return client.get_object(Bucket=BUCKET, Key=key)["Body"].read() == OLD_BODY
    except client.exceptions.NoSuchKey:
        assert is_delete
        return False


def main():
    undone_counts = {}
    with Cluster("--nodes=4", "--disks-per-node=1", "--parity=1") as cluster, ThreadPoolExecutor(1) as pool:
        client = boto3.client(
            "s3",
            endpoint_url=cluster.endpoint,
            region_name="us-east-1",
            aws_access_key_id=cluster.credentials[0],
            aws_secret_access_key=cluster.credentials[1],
            config=Config(retries={"total_max_attempts": 1}),
        )
        client.create_bucket(Bucket=BUCKET)
        for copy_object, is_delete in itertools.product((copy_in_one_request, copy_in_parts), (False, True)):
            name = f"{copy_object.__name__}/{'DELETE' if is_delete else 'PUT'}"
            undone_counts[name] = sum(run_race(client, pool, f"{name}/{index}", copy_object, is_delete) for index in range(ROUND_COUNT))
    print(f"acknowledged writes that a self-copy undid, of {ROUND_COUNT} each: {undone_counts}")
    return 1 if any(undone_counts.values()) else 0


if __name__ == "__main__":
    try:
        sys.exit(main())
    except Exception as error:
        traceback.print_exc()
        print(f"inconclusive: {error!r}")
        sys.exit(2)
