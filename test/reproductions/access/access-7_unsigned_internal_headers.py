"""The holder of a presigned URL backdates an object by a day, and rewrites its key's traffic in `top`, with unsigned headers.

--control sends neither header.
"""

import email.utils
import json
import time
import urllib.error
import urllib.request

import boto3
import botocore.config

from harness.access_requests import require_status, run_reproduction
from harness.isolated_cluster import IS_CONTROL, Cluster
from harness.proxies import run_key_command

OBJECT_BYTES = 8 << 20


def send_presigned_request(url, method, headers, body=None):
    try:
        with urllib.request.urlopen(urllib.request.Request(url, body, {} if IS_CONTROL else headers, method=method), timeout=30) as response:
            return len(response.read())
    except urllib.error.HTTPError:
        return None


def main():
    with Cluster() as cluster:
        node = cluster.endpoints[0]
        require_status(cluster.send_request(node, "PUT", "/results"))
        require_status(cluster.send_request(node, "PUT", "/results/large", body=bytes(OBJECT_BYTES)))
        access_key, secret_key = run_key_command(cluster, "add", "--read-write", "results")
        client = boto3.client(
            "s3",
            endpoint_url=node,
            aws_access_key_id=access_key,
            aws_secret_access_key=secret_key,
            region_name="us-east-1",
            config=botocore.config.Config(signature_version="s3v4"),
        )
        failures = []

        put_url = client.generate_presigned_url("put_object", Params={"Bucket": "results", "Key": "upload"})
        if send_presigned_request(put_url, "PUT", {"X-Shardwalk-Request-Time": "86400"}, b"content") is not None:
            modified = require_status(cluster.send_request(node, "HEAD", "/results/upload")).headers["last-modified"]
            if (age_seconds := time.time() - email.utils.parsedate_to_datetime(modified).timestamp()) > 60:
                listing = cluster.run_command("ls", "s3://results", "--modified-since", "1h")
                assert listing.returncode == 0, listing.stderr
                failures.append(f"the new object is {age_seconds:.0f} s old, and `ls --modified-since 1h` lists it: {'upload' in listing.stdout}")

        get_url = client.generate_presigned_url("get_object", Params={"Bucket": "results", "Key": "large"})
        usage_header = {"X-Shardwalk-Proxy-Usage": f"0,{2**64 - OBJECT_BYTES},0"}
        downloaded_bytes = sum(send_presigned_request(get_url, "GET", usage_header) or 0 for _ in range(10))
        top = cluster.run_command("top", "--json", f"--cluster={cluster.data_directory}/cluster.toml")
        assert top.returncode == 0, top.stderr
        counted_bytes = sum(account["total"]["sent_bytes"] for account in json.loads(top.stdout)["accounts"] if account["access_key"] == access_key)
        if not downloaded_bytes <= counted_bytes < downloaded_bytes + (1 << 20):
            failures.append(f"`top` counts {counted_bytes} of {downloaded_bytes} downloaded bytes")
        return bool(failures), "; ".join(failures) or "the object's time and the traffic are correct"


run_reproduction(main)
