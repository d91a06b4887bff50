"""The holder of a revoked key of an unrelated bucket makes another key's presigned GET work after its expiry.

--control does not show the proxy credential to the node before the revocation.
"""

import contextlib
import hmac
import time

import boto3
import botocore.config

from harness.access_requests import run_reproduction
from harness.isolated_cluster import IS_CONTROL, Cluster, Response
from harness.proxies import run_key_command

CONTINUATION_HEADER = "X-Shardwalk-Continuation"


def get_url(cluster: Cluster, url: str, headers: dict[str, str]) -> Response:
    with contextlib.closing(cluster.open_connection(cluster.endpoints[0])) as connection:
        connection.request("GET", url.removeprefix(cluster.endpoints[0]), headers=headers)
        response = connection.getresponse()
        return Response(response.status, response.read(), response.headers)


def main() -> tuple[bool, str]:
    with Cluster() as cluster:
        cluster.put_objects("results", ["object"])
        client = boto3.client(
            "s3",
            endpoint_url=cluster.endpoints[0],
            aws_access_key_id=cluster.root_key[0],
            aws_secret_access_key=cluster.root_key[1],
            region_name="us-east-1",
            config=botocore.config.Config(signature_version="s3v4"),
        )

        def presign_get(lifetime_seconds: int) -> str:
            return client.generate_presigned_url("get_object", {"Bucket": "results", "Key": "object"}, lifetime_seconds)

        access_key, secret = run_key_command(cluster, "add", "--read-only", "unrelated")
        credential = {"X-Shardwalk-Proxied": f"{access_key} {hmac.new(secret.encode(), b'shardwalk proxy v1', 'sha256').hexdigest()}"}
        if not IS_CONTROL:
            assert get_url(cluster, presign_get(60), credential).status == 200
        assert cluster.run_command("key", "revoke", access_key, f"--cluster={cluster.data_directory}/cluster.toml").returncode == 0
        time.sleep(8)
        url = presign_get(3)
        first = get_url(cluster, url, {**credential, "If-None-Match": "*"})
        assert first.status == 304, first
        time.sleep(6)
        assert get_url(cluster, url, {}).status == 403
        late = get_url(cluster, url, {CONTINUATION_HEADER: first.headers.get(CONTINUATION_HEADER, "")})
        return late.status == 200, f"the expired URL got status {late.status} and the body {late.body[:40]!r}"


run_reproduction(main)
