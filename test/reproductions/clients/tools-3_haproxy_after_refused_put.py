"""Behind the HAProxy example, the request after a refused PUT fails. --control makes the first PUT a permitted one."""

import collections

import boto3
import botocore.config
import botocore.exceptions

from harness.isolated_cluster import IS_CONTROL, Cluster, run_main
from harness.load_balancers import ENDPOINT, start_load_balancer
from harness.proxies import run_key_command


def put_object(client, key, size):
    try:
        client.put_object(Bucket="data", Key=key, Body=bytes(size))
    except botocore.exceptions.ClientError as error:
        return error.response["Error"]["Code"]
    except botocore.exceptions.BotoCoreError as error:
        return type(error).__name__
    return "OK"


def main():
    with Cluster("--tls") as cluster:
        start_load_balancer(cluster, "haproxy.cfg")
        cluster.put_objects("data", [])
        session = boto3.Session(*run_key_command(cluster, "add", "--read-write=data/permitted/"), region_name="us-east-1")
        outcomes = collections.Counter()
        for checksum_mode in ["when_supported", "when_required"] * 3:
            config = botocore.config.Config(retries={"total_max_attempts": 1}, read_timeout=8, request_checksum_calculation=checksum_mode)
            client = session.client("s3", endpoint_url=ENDPOINT, verify=str(cluster.directory / "s3.crt"), config=config)
            first = put_object(client, "permitted/a" if IS_CONTROL else "refused/a", 100_000)
            assert first == ("OK" if IS_CONTROL else "AccessDenied"), first
            outcomes[checksum_mode, put_object(client, "permitted/b", 5)] += 1
        print("outcomes of the second, permitted PUT:", dict(outcomes))
        return any(outcome != "OK" for _, outcome in outcomes)


run_main(main)
