"""Behind the nginx example in s3.trusted_load_balancers, an expired presigned GET reads content that was written after its expiry.

The holder begins the GET in time, announces a body, and sends its last byte later. --control does not list nginx as trusted.
"""

import http.client
import time
import urllib.parse

import boto3
import botocore.config

from harness.access_requests import require_status, run_reproduction
from harness.isolated_cluster import IS_CONTROL, Cluster
from harness.load_balancers import ENDPOINT, start_load_balancer

LIFETIME_SECONDS, BODY_BYTES, BYTE_INTERVAL_SECONDS = 5, 4, 20


def main():
    with Cluster("--tls", *([] if IS_CONTROL else ["--s3-trusted-load-balancers=127.0.0.1"])) as cluster:
        start_load_balancer(cluster, "nginx.conf")
        cluster.put_objects("results", ["report"])
        client = boto3.client(
            "s3",
            endpoint_url=ENDPOINT,
            aws_access_key_id=cluster.root_key[0],
            aws_secret_access_key=cluster.root_key[1],
            region_name="us-east-1",
            config=botocore.config.Config(signature_version="s3v4"),
        )
        url = urllib.parse.urlsplit(client.generate_presigned_url("get_object", {"Bucket": "results", "Key": "report"}, LIFETIME_SECONDS))
        target = f"{url.path}?{url.query}"

        def get_plain_status():
            connection = cluster.open_connection(ENDPOINT)
            connection.request("GET", target)
            return connection.getresponse().status

        assert get_plain_status() == 200
        held = cluster.open_connection(ENDPOINT)
        held.putrequest("GET", target)
        held.putheader("Content-Length", BODY_BYTES + 1)
        held.endheaders()
        try:
            for _ in range(BODY_BYTES):
                time.sleep(BYTE_INTERVAL_SECONDS)
                held.send(b"x")
            assert get_plain_status() == 403, "the URL has not expired"
            require_status(cluster.send_request(cluster.endpoints[0], "PUT", "/results/report", body=b"written after the expiry"))
            held.send(b"x")
            response = held.getresponse()
            status, body = response.status, response.read()
        except (OSError, http.client.HTTPException) as error:
            status, body = 0, repr(error).encode()
        late_seconds = BODY_BYTES * BYTE_INTERVAL_SECONDS - LIFETIME_SECONDS
        return body == b"written after the expiry", f"{late_seconds} s after the URL's expiry, the held GET got {status} {body[:40]!r}"


run_reproduction(main)
