"""The client workflows on boto3 with default settings. Remote paths have the form s3://bucket/key."""

import json
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import boto3

client = boto3.client("s3")


def split_url(url):
    return url.removeprefix("s3://").split("/", 1)


def list_objects(url):
    """Return the objects under url, indexed by their relative key."""
    bucket, prefix = split_url(url)
    pages = client.get_paginator("list_objects_v2").paginate(Bucket=bucket, Prefix=prefix)
    return {entry["Key"].removeprefix(prefix): entry for page in pages for entry in page.get("Contents", [])}


def print_keys(url):
    print(*list_objects(url), sep="\n")


def run_concurrently(function, names):
    with ThreadPoolExecutor(10) as executor:
        list(executor.map(function, names))


def upload_tree(directory, url):
    objects = list_objects(url)

    def upload_if_changed(path):
        name = str(path.relative_to(directory))
        status, entry = path.stat(), objects.get(name)
        if not entry or entry["Size"] != status.st_size or entry["LastModified"].timestamp() < status.st_mtime:
            client.upload_file(str(path), *split_url(url + name))

    run_concurrently(upload_if_changed, [path for path in Path(directory).rglob("*") if path.is_file()])


def download_tree(url, directory):
    objects = list_objects(url)

    def download_if_changed(name):
        path = Path(directory, name)
        if not path.exists() or path.stat().st_size != objects[name]["Size"]:
            path.parent.mkdir(parents=True, exist_ok=True)
            client.download_file(*split_url(url + name), str(path))

    run_concurrently(download_if_changed, objects)


def copy_tree(source_url, destination_url):
    def copy_object(name):
        bucket, key = split_url(source_url + name)
        client.copy({"Bucket": bucket, "Key": key}, *split_url(destination_url + name))

    run_concurrently(copy_object, list_objects(source_url))


def delete_tree(url):
    bucket, prefix = split_url(url)
    for response in boto3.resource("s3").Bucket(bucket).object_versions.filter(Prefix=prefix).delete():
        assert not response.get("Errors"), response


def move_tree(source_url, destination_url):
    copy_tree(source_url, destination_url)
    delete_tree(source_url)


def presign_url(url):
    bucket, key = split_url(url)
    print(client.generate_presigned_url("get_object", {"Bucket": bucket, "Key": key, "ResponseContentType": "text/plain"}))


def check_control_key(bucket):
    """boto3 exposes metadata names verbatim, and sends control characters raw in DeleteObjects."""
    key = "control/\x01\r\n"
    client.put_object(Bucket=bucket, Key=key, Metadata={"Mixed-Case": "value"})
    assert client.head_object(Bucket=bucket, Key=key)["Metadata"] == {"mixed-case": "value"}
    delete_tree(f"s3://{bucket}/control/")
    assert not list_objects(f"s3://{bucket}/control/")


def put_lifecycle(bucket: str, rules_path: str) -> None:
    configuration = json.loads(Path(rules_path).read_bytes())
    client.put_bucket_lifecycle_configuration(Bucket=bucket, LifecycleConfiguration=configuration)


def print_lifecycle(bucket: str) -> None:
    print(client.get_bucket_lifecycle_configuration(Bucket=bucket)["Rules"])


def delete_lifecycle(bucket: str) -> None:
    client.delete_bucket_lifecycle(Bucket=bucket)


def put_cors(bucket: str, rules_path: str) -> None:
    client.put_bucket_cors(Bucket=bucket, CORSConfiguration=json.loads(Path(rules_path).read_bytes()))


def print_cors(bucket: str) -> None:
    print(client.get_bucket_cors(Bucket=bucket)["CORSRules"])


def delete_cors(bucket: str) -> None:
    client.delete_bucket_cors(Bucket=bucket)


globals()[sys.argv[1]](*sys.argv[2:])
