"""The holder of boto3's default presigned URL removes a signed field by merging it into its neighbor, without the secret.

A URL for one version then reads the current one, a URL with a checksum stores other content, and a URL for a copy stores any body.
--control presigns with Signature Version 4, and edits the URLs in the same way.
"""

import base64
import hashlib
import urllib.error
import urllib.parse
import urllib.request

import boto3
import botocore.config

from harness.access_requests import VERSIONING_DOCUMENT, require_status, run_reproduction
from harness.isolated_cluster import IS_CONTROL, Cluster
from harness.proxies import PROXY_ENDPOINT, run_key_command, start_proxy


def send_presigned_request(url, method="GET", body=None):
    try:
        with urllib.request.urlopen(urllib.request.Request(url, body, {"Content-Type": ""}, method=method), timeout=30) as response:
            return response.read()
    except urllib.error.HTTPError:
        return None


def edit_query(url, edit_parameters):
    base, _, query = url.partition("?")
    parameters = dict(urllib.parse.parse_qsl(query))
    edit_parameters(parameters)
    return base + "?" + urllib.parse.urlencode(parameters, quote_via=urllib.parse.quote)


def merge_version_id(parameters):
    parameters["response-content-disposition"] += "&versionId=" + parameters.pop("versionId")


def merge_headers(parameters):
    """Replace two x-amz-* parameters with one whose name has a line feed. Version 4 keeps them in headers instead."""
    if names := sorted(name for name in parameters if name.startswith("x-amz-")):
        first, second = names
        merged_name = f"X-Amz-{first.removeprefix('x-amz-')}:{parameters.pop(first)}\n{second}"
        parameters[merged_name] = parameters.pop(second)


def check_endpoint(cluster, endpoint, job_key):
    """Return the names of the cases in which an edited URL did more than was signed."""
    node, failures = cluster.endpoints[0], []
    client = boto3.client(
        "s3",
        endpoint_url=endpoint,
        aws_access_key_id=job_key[0],
        aws_secret_access_key=job_key[1],
        region_name="us-east-1",
        config=botocore.config.Config(signature_version="s3v4") if IS_CONTROL else None,
    )

    def presign_url(operation, **parameters):
        return client.generate_presigned_url(operation, Params={"Bucket": "results", **parameters})

    version_id = require_status(cluster.send_request(node, "PUT", "/results/report", body=b"shared")).headers["x-amz-version-id"]
    url = presign_url("get_object", Key="report", VersionId=version_id, ResponseContentDisposition="attachment")
    require_status(cluster.send_request(node, "PUT", "/results/report", body=b"private"))
    assert send_presigned_request(url) in (b"shared", None)
    if send_presigned_request(edit_query(url, merge_version_id)) == b"private":
        failures.append("read the current version")

    checksum = base64.b64encode(hashlib.sha256(b"approved").digest()).decode()
    for description, url in {
        "stored a body with another checksum": presign_url("put_object", Key="target", ACL="private", ChecksumSHA256=checksum),
        "stored a body with a copy's URL": presign_url("copy_object", Key="target", CopySource="results/report", MetadataDirective="REPLACE"),
    }.items():
        require_status(cluster.send_request(node, "PUT", "/results/target", body=b"old"))
        send_presigned_request(edit_query(url, merge_headers), "PUT", b"forged")
        if require_status(cluster.send_request(node, "GET", "/results/target")).body == b"forged":
            failures.append(description)
    return failures


def main():
    with Cluster() as cluster:
        start_proxy(cluster)
        require_status(cluster.send_request(cluster.endpoints[0], "PUT", "/results"))
        require_status(cluster.send_request(cluster.endpoints[0], "PUT", "/results", {"versioning": ""}, body=VERSIONING_DOCUMENT))
        job_key = run_key_command(cluster, "add", "--read-write", "results")
        direct, proxied = (check_endpoint(cluster, endpoint, job_key) for endpoint in (cluster.endpoints[0], PROXY_ENDPOINT))
        return bool(direct or proxied), f"edited URLs on a node: {direct}; through a proxy: {proxied}"


run_reproduction(main)
