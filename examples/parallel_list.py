#!/usr/bin/env python3
"""List a bucket with boto3, one key range in each process, and print the keys in order.

    AWS_ENDPOINT_URL=http://127.0.0.1:9000 python parallel_list.py s3://bucket/prefix > keys.jsonl

Even with shardwalk.accelerate, the CPU limits boto3, so processes help and threads do not. Shardwalk
supplies split points; any other store is listed as one range. The output is JSON Lines, and it is
complete only if the exit status is 0.
"""

import argparse
import collections
import concurrent.futures
import functools
import json
import os
import sys
import urllib.parse
import xml.etree.ElementTree as ElementTree
from collections.abc import Iterator
from typing import TYPE_CHECKING, TextIO

import boto3
import botocore.exceptions
import shardwalk
from botocore.awsrequest import AWSRequest, AWSResponse

if TYPE_CHECKING:
    from mypy_boto3_s3 import S3Client

# Many more ranges than processes keep every process busy until the end, and each result small.
RANGES_PER_PROCESS = 32


@functools.cache
def get_client() -> "S3Client":
    """Return this process's client. The parent never calls this, so no connection is inherited."""
    return shardwalk.accelerate(boto3.client("s3"))


def get_split_points(bucket: str, prefix: str, range_count: int) -> list[str]:
    """Return at most range_count - 1 ascending keys, or none if the store has no split points."""
    client = boto3.client("s3")
    bodies: list[bytes] = []

    # boto3 has no operation for this request, so a ListObjects call is changed before it is signed.
    def add_parameters(request: AWSRequest, **_: object) -> None:
        request.url = f"{request.url}&shardwalk-splits=&count={range_count}"

    def keep_body(http_response: AWSResponse, **_: object) -> None:
        bodies.append(http_response.content)

    client.meta.events.register("before-sign.s3.ListObjects", add_parameters)
    client.meta.events.register("after-call.s3.ListObjects", keep_body)
    try:
        client.list_objects(Bucket=bucket, Prefix=prefix)
    except botocore.exceptions.ClientError as error:
        if error.response["ResponseMetadata"]["HTTPStatusCode"] in (400, 501):
            return []
        raise
    # A store that ignores the parameter returns a listing, which has no Key directly under its root.
    return [urllib.parse.unquote(key.text or "") for key in ElementTree.fromstring(bodies[-1]).findall("{*}Key")]


def generate_lines(bucket: str, prefix: str, start_after: str, last_key: str) -> Iterator[str]:
    """Yield a line for each key above start_after, up to and including last_key. An empty bound is no bound."""
    paginator = get_client().get_paginator("list_objects_v2")
    for page in paginator.paginate(Bucket=bucket, Prefix=prefix, StartAfter=start_after):
        for entry in page.get("Contents", []):
            # Python compares code points, which have the same order as S3's UTF-8 bytes.
            if last_key and entry["Key"] > last_key:
                return
            yield json.dumps({"key": entry["Key"], "size": entry["Size"], "etag": entry["ETag"].strip('"')}) + "\n"


def list_range(bucket: str, prefix: str, start_after: str, last_key: str) -> str:
    return "".join(generate_lines(bucket, prefix, start_after, last_key))


def write_listing(bucket: str, prefix: str, process_count: int, output: TextIO) -> None:
    points = get_split_points(bucket, prefix, process_count * RANGES_PER_PROCESS)
    if not points:
        output.writelines(generate_lines(bucket, prefix, "", ""))
        return
    with concurrent.futures.ProcessPoolExecutor(process_count) as executor:
        pending: collections.deque[concurrent.futures.Future[str]] = collections.deque()
        for start_after, last_key in zip([""] + points, points + [""]):
            pending.append(executor.submit(list_range, bucket, prefix, start_after, last_key))
            if len(pending) > 4 * process_count:  # Bounds the results that wait for their turn.
                output.write(pending.popleft().result())
        while pending:
            output.write(pending.popleft().result())


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("location", help="s3://bucket or s3://bucket/prefix")
    parser.add_argument("--processes", type=int, default=os.cpu_count(), help="default: one for each core")
    arguments = parser.parse_args()
    scheme, _, path = arguments.location.partition("://")
    bucket, _, prefix = path.partition("/")
    if scheme.lower() != "s3" or not bucket:
        parser.error(f"location {arguments.location!r} must have the form s3://bucket or s3://bucket/prefix")
    if arguments.processes < 1:
        parser.error(f"--processes {arguments.processes} must be at least 1")
    try:
        write_listing(bucket, prefix, arguments.processes, sys.stdout)
    except (botocore.exceptions.BotoCoreError, botocore.exceptions.ClientError) as error:
        sys.exit(f"list {arguments.location}: {error}")


if __name__ == "__main__":
    main()
