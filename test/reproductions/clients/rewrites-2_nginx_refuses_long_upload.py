"""Behind the nginx example, a steady upload gets 403 after its last byte, because its signature has aged in nginx's buffer.

Default: a presigned PUT that is valid for 10 s, and a signed PUT under s3.max_clock_skew = 10s. Each lasts 15 s.
--default-skew: the default of 15 minutes, and uploads of 910 s. --control: the HAProxy example. --untrusted: without the setting that the nginx example asks for.
"""

import sys
import time

import boto3
import botocore.config

from harness.isolated_cluster import IS_CONTROL, Cluster, map_parallel, run_main
from harness.load_balancers import ENDPOINT, start_load_balancer

HAS_DEFAULT_SKEW = "--default-skew" in sys.argv
TRUST_FLAGS = [] if "--untrusted" in sys.argv else ["--s3-trusted-load-balancers=127.0.0.1"]
UPLOAD_SECONDS, BYTES_PER_SECOND = 910 if HAS_DEFAULT_SKEW else 15, 64 << 10


def generate_body():
    for _ in range(UPLOAD_SECONDS):
        time.sleep(1)
        yield bytes(BYTES_PER_SECOND)


def main():
    with Cluster("--tls", *TRUST_FLAGS, *([] if HAS_DEFAULT_SKEW else ["--s3-max-clock-skew=10s"])) as cluster:
        start_load_balancer(cluster, "haproxy.cfg" if IS_CONTROL else "nginx.conf")
        cluster.put_objects("data", [])
        signer = boto3.Session(*cluster.root_key, region_name="us-east-1").client(
            "s3", endpoint_url=ENDPOINT, config=botocore.config.Config(signature_version="s3v4")
        )
        url = signer.generate_presigned_url("put_object", {"Bucket": "data", "Key": "presigned"}, ExpiresIn=10)

        def put_slowly(request):
            target, headers = request
            connection = cluster.open_connection(ENDPOINT)
            connection.request("PUT", target, generate_body(), {**headers, "content-length": UPLOAD_SECONDS * BYTES_PER_SECOND})
            response = connection.getresponse()
            print(target.partition("?")[0], response.status, response.read()[39:220])
            return response.status

        statuses = map_parallel(put_slowly, [(url.removeprefix(ENDPOINT), {}), cluster.sign_request(ENDPOINT, "PUT", "/data/signed")])
        assert set(statuses) <= {200, 403}, statuses
        return 403 in statuses


run_main(main)
