"""Uses versions through boto3's paginators, resources and managed transfers, and then deletes the bucket."""

import io
import os
import sys

import boto3
from botocore.exceptions import ClientError

bucket = boto3.resource("s3").Bucket(sys.argv[1])
client = bucket.meta.client
bucket.Versioning().enable()
assert bucket.Versioning().status == "Enabled"

expected_ids = {}
for key in ["a b+c%2F", "directory/é", "directory/<&>"]:
    expected_ids[key] = [bucket.Object(key).put(Body=str(index))["VersionId"] for index in range(4)][::-1]
marker = bucket.Object("a b+c%2F").delete()
assert marker["DeleteMarker"], marker

actual_ids, marker_ids = {}, []
for page in client.get_paginator("list_object_versions").paginate(Bucket=bucket.name, PaginationConfig={"PageSize": 3}):
    for version in page.get("Versions", []):
        actual_ids.setdefault(version["Key"], []).append(version["VersionId"])
    marker_ids += [listed["VersionId"] for listed in page.get("DeleteMarkers", [])]
assert (actual_ids, marker_ids) == (expected_ids, [marker["VersionId"]]), (actual_ids, marker_ids)

try:
    client.get_object(Bucket=bucket.name, Key="a b+c%2F", VersionId=marker["VersionId"])
    sys.exit("expected MethodNotAllowed for a delete marker")
except ClientError as error:
    assert error.response["Error"]["Code"] == "MethodNotAllowed", error

# These transfers take ranges and part copies of one version.
content = os.urandom(9 << 20)
large = bucket.Object("large")
large.upload_fileobj(io.BytesIO(content))
version_id = large.version_id
large.put(Body=b"replaced")
large.copy({"Bucket": bucket.name, "Key": "large", "VersionId": version_id})
for extra_arguments in [{"VersionId": version_id}, {}]:
    downloaded = io.BytesIO()
    large.download_fileobj(downloaded, ExtraArgs=extra_arguments)
    assert downloaded.getvalue() == content, extra_arguments

# Each page continues after a version that its predecessor's batch has removed.
for response in bucket.object_versions.page_size(3).delete():
    assert "Errors" not in response, response
bucket.delete()
