"""Behind the HAProxy example, a boto3 PUT of 200 kB that takes 2 s gets 503 after the same thread's own earlier write.

The link has 800 kbit/s and loses nothing. boto3 makes no retry, so that each refusal shows.
Default: the earlier write is a PUT of the key. --new-bucket: it is the creation of the bucket. --control: boto3 calls a node.
"""

import collections
import subprocess
import sys
import time

import boto3
from botocore.config import Config
from botocore.exceptions import ClientError

from harness.isolated_cluster import IS_CONTROL, Cluster, run_main
from harness.load_balancers import ENDPOINT, start_load_balancer


def main():
    with Cluster("--tls") as cluster:
        cluster.put_objects("results", [])
        endpoint, certificate = cluster.endpoints[0], cluster.info["ca_certificate"]
        if not IS_CONTROL:
            start_load_balancer(cluster, "haproxy.cfg")
            endpoint, certificate = ENDPOINT, str(cluster.directory / "s3.crt")
        for command in (
            "ip link set lo mtu 1500",
            "tc qdisc add dev lo root handle 1: htb",
            "tc class add dev lo parent 1: classid 1:2 htb rate 800kbit quantum 1500",
            "tc qdisc add dev lo parent 1:2 bfifo limit 40000000",
            f"tc filter add dev lo parent 1: protocol ip u32 match ip dport {endpoint.rpartition(':')[2]} 0xffff flowid 1:2",
        ):
            subprocess.run(command.split(), check=True)
        client = boto3.Session(*cluster.root_key, region_name="us-east-1").client(
            "s3", endpoint_url=endpoint, verify=certificate, config=Config(retries={"total_max_attempts": 1})
        )
        time.sleep(5)
        outcomes = collections.Counter()
        for index in range(12):
            time.sleep((index / 12 - time.time()) % 1)
            bucket = f"bucket{index}" if "--new-bucket" in sys.argv else "results"
            if "--new-bucket" in sys.argv:
                client.create_bucket(Bucket=bucket)
            else:
                client.put_object(Bucket=bucket, Key=f"report{index}", Body=b"running")
            try:
                client.put_object(Bucket=bucket, Key=f"report{index}", Body=bytes(200_000))
                outcomes["200"] += 1
            except ClientError as error:
                outcomes[error.response["Error"]["Code"]] += 1
        print(outcomes)
        return outcomes["SlowDown"] > 0


run_main(main)
