"""Nodes cache a restarted proxy's new credential as invalid, so it no longer continues a download past its URL's expiry.

The proxy's key is rotated, and the proxy is restarted at once with the new secret, while a job with another key reads through it.
--control waits 6 s between the rotation and the restart.
"""

import http.client
import os
import subprocess
import time
import urllib.request

import boto3
import botocore.config

from harness.access_requests import require_status, run_reproduction
from harness.clients import find_sending_node, kill_node, restart_nodes
from harness.isolated_cluster import BINARY, IS_CONTROL, Cluster, map_parallel, wait_until
from harness.proxies import PROXY_ENDPOINT, run_key_command

OBJECT_BYTES, PIECE_BYTES, LIFETIME_SECONDS, ROUND_COUNT = 64 << 20, 1 << 20, 3, 3


def start_proxy_with_key(cluster: Cluster, key: tuple[str, str]) -> subprocess.Popen:
    environment = cluster.get_environment(AWS_ACCESS_KEY_ID=key[0], AWS_SECRET_ACCESS_KEY=key[1])
    process = cluster.start_process([BINARY, "proxy", "--endpoints", ",".join(cluster.endpoints)], "proxy", env=environment)
    wait_until(lambda: cluster.send_request(PROXY_ENDPOINT, "HEAD", "/results").status == 200)
    return process


def download_across_node_failure(cluster: Cluster, key: tuple[str, str]) -> int:
    """Return the received byte count of a download whose node is killed after the expiry of its URL."""
    client = boto3.client(
        "s3",
        endpoint_url=PROXY_ENDPOINT,
        aws_access_key_id=key[0],
        aws_secret_access_key=key[1],
        region_name="us-east-1",
        config=botocore.config.Config(signature_version="s3v4"),
    )
    url = client.generate_presigned_url("get_object", {"Bucket": "results", "Key": "large"}, LIFETIME_SECONDS)
    received_bytes = 0
    with urllib.request.urlopen(url, timeout=60) as response:
        for _ in range(LIFETIME_SECONDS + 2):
            received_bytes += len(response.read(PIECE_BYTES))
            time.sleep(1)
        node = find_sending_node(cluster, PIECE_BYTES)
        assert node, "no node is sending the object"
        kill_node(node)
        try:
            received_bytes += len(response.read())
        except http.client.IncompleteRead as error:
            received_bytes += len(error.partial)
        except ConnectionError:
            pass
    time.sleep(1)
    restart_nodes(cluster, [node])
    return received_bytes


def main() -> tuple[bool, str]:
    with Cluster() as cluster:
        cluster.put_objects("results", ["small"])
        require_status(cluster.send_request(cluster.endpoints[0], "PUT", "/results/large", body=os.urandom(OBJECT_BYTES)))
        proxy_key, job_key = (run_key_command(cluster, "add", "--read-only", "results") for _ in range(2))
        proxy = start_proxy_with_key(cluster, proxy_key)

        def read_small_object(endpoint: str) -> None:
            require_status(cluster.send_request(endpoint, "GET", "/results/small", key=job_key))

        proxy.terminate()
        proxy.wait()
        time.sleep(5)
        map_parallel(read_small_object, cluster.endpoints)
        proxy_key = run_key_command(cluster, "rotate", proxy_key[0])
        if IS_CONTROL:
            time.sleep(6)
        start_proxy_with_key(cluster, proxy_key)
        map_parallel(read_small_object, [PROXY_ENDPOINT] * 32)
        time.sleep(15)  # Three times the documented delay of a rotation.
        received_sizes = [download_across_node_failure(cluster, job_key) for _ in range(ROUND_COUNT)]
        return any(size != OBJECT_BYTES for size in received_sizes), f"the downloads got {received_sizes} of {OBJECT_BYTES} bytes"


run_reproduction(main)
