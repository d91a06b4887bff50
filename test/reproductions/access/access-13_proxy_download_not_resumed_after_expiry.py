"""A proxy does not continue a download after its node is killed, if the presigned URL has expired since the download began.

--control presigns the URL for an hour.
"""

import http.client
import os
import time
import urllib.request

import boto3
import botocore.config

from harness.access_requests import require_status, run_reproduction
from harness.clients import find_sending_node, kill_node
from harness.isolated_cluster import IS_CONTROL, Cluster
from harness.proxies import PROXY_ENDPOINT, start_proxy

OBJECT_BYTES, PIECE_BYTES, LIFETIME_SECONDS = 96 << 20, 1 << 20, 5


def main():
    with Cluster() as cluster:
        start_proxy(cluster)
        content = os.urandom(OBJECT_BYTES)
        require_status(cluster.send_request(cluster.endpoints[0], "PUT", "/results"))
        require_status(cluster.send_request(cluster.endpoints[0], "PUT", "/results/large", body=content))
        client = boto3.client(
            "s3",
            endpoint_url=PROXY_ENDPOINT,
            aws_access_key_id=cluster.root_key[0],
            aws_secret_access_key=cluster.root_key[1],
            region_name="us-east-1",
            config=botocore.config.Config(signature_version="s3v4"),
        )
        url = client.generate_presigned_url("get_object", {"Bucket": "results", "Key": "large"}, 3600 if IS_CONTROL else LIFETIME_SECONDS)
        received = bytearray()
        with urllib.request.urlopen(url, timeout=60) as response:
            for _ in range(LIFETIME_SECONDS + 2):
                received += response.read(PIECE_BYTES)
                time.sleep(1)
            node = find_sending_node(cluster, PIECE_BYTES)
            assert node, "no node is sending the object"
            kill_node(node)
            try:
                received += response.read()
            except http.client.IncompleteRead as error:
                received += error.partial
            except ConnectionError:
                pass
        return received != content, f"the download through the proxy got {len(received)} of {OBJECT_BYTES} bytes"


run_reproduction(main)
