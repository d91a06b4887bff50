"""A proxy with a long round trip to the nodes resets its own connection while its answer to a relayed probe is in flight.

One boto3 client on another address than the proxy overwrites one key with 20 kB, sequentially. No packet is lost.
--control: the client has the proxy's address, so that no probe is relayed.
Environment: ROUND_TRIP_MS (250) between the proxy and the nodes, CLIENT_ROUND_TRIP_MS (0), BODY_BYTES (20000), ATTEMPT_COUNT (1), PUT_COUNT (12).
"""

import collections
import os
import sys
import time

import boto3
import botocore.config
import botocore.exceptions

from harness.delay_line import delay_ports
from harness.isolated_cluster import BINARY, IS_CONTROL, Cluster, run_main, wait_until


def get_setting(name, default):
    return int(os.environ.get(name, default))


def main():
    with Cluster(*(["--tls"] if "--tls" in sys.argv else [])) as cluster:
        cluster.put_objects("results", [])
        delay_ports(2, "9000-9003", get_setting("ROUND_TRIP_MS", 250))
        delay_ports(3, "8900", get_setting("CLIENT_ROUND_TRIP_MS", 0))
        address = "127.0.0.1:8900" if IS_CONTROL else "127.0.0.2:8900"
        cluster.start_process(
            [BINARY, "proxy", "--endpoints", ",".join(cluster.endpoints), "--listen", address], "proxy", env=cluster.get_environment()
        )
        wait_until(lambda: cluster.send_request(f"http://{address}", "GET", "/").status == 200)
        client = boto3.client(
            "s3",
            endpoint_url=f"http://{address}",
            aws_access_key_id=cluster.root_key[0],
            aws_secret_access_key=cluster.root_key[1],
            region_name="us-east-1",
            config=botocore.config.Config(retries={"total_max_attempts": get_setting("ATTEMPT_COUNT", 1)}),
        )
        outcomes = []
        for _ in range(get_setting("PUT_COUNT", 12)):
            start = time.monotonic()
            try:
                client.put_object(Bucket="results", Key="status", Body=os.urandom(get_setting("BODY_BYTES", 20000)))
                outcomes.append("200")
            except botocore.exceptions.ClientError as error:
                outcomes.append(str(error.response["ResponseMetadata"]["HTTPStatusCode"]))
            print(f"{outcomes[-1][:3]}:{time.monotonic() - start:.1f}s", end=" ")
        print(collections.Counter(outcomes), (cluster.directory / "proxy.log").read_text()[-500:], sep="\n")
        return set(outcomes) != {"200"}


run_main(main)
