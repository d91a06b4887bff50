"""Behind the HAProxy example, a boto3 client whose clock is 0.45 s behind gets 503 for a slow overwrite of its own PUT.

Another boto3 client with an exact clock has the same address and access key, as behind NAT or a proxy. The link has 800 kbit/s.
boto3 makes no retry, so that each refusal shows. --control: both clocks are exact.
"""

import glob
import subprocess
import sys
import time

from harness.isolated_cluster import IS_CONTROL, Cluster, run_main
from harness.load_balancers import ENDPOINT, start_load_balancer

PROGRAM = """
import boto3, botocore.config, botocore.exceptions, select, sys, time
client = boto3.client("s3", config=botocore.config.Config(retries={"total_max_attempts": 1}))
for index in range(16):
    select.select([], [], [], (index / 16 - time.time()) % 1 if sys.argv[1] == "write" else -time.time() % 1 if index % 4 == 0 else 0)
    if sys.argv[1] == "read":
        client.head_bucket(Bucket="results")
        client.close()
        continue
    client.put_object(Bucket="results", Key=f"report{index}", Body=b"running")
    try:
        client.put_object(Bucket="results", Key=f"report{index}", Body=bytes(200_000))
    except botocore.exceptions.ClientError as error:
        print(error.response["Error"]["Code"])
"""


def main():
    with Cluster("--tls") as cluster:
        cluster.put_objects("results", [])
        start_load_balancer(cluster, "haproxy.cfg")
        environment = {**cluster.get_environment(AWS_ENDPOINT_URL=ENDPOINT), "AWS_CA_BUNDLE": str(cluster.directory / "s3.crt")}
        subprocess.run([sys.executable, "-c", PROGRAM, "read"], env=environment, check=True, timeout=60)
        for command in (
            "ip link set lo mtu 1500",
            "tc qdisc add dev lo root handle 1: htb",
            "tc class add dev lo parent 1: classid 1:2 htb rate 800kbit quantum 1500",
            "tc qdisc add dev lo parent 1:2 bfifo limit 40000000",
            "tc filter add dev lo parent 1: protocol ip u32 match ip dport 8443 0xffff flowid 1:2",
        ):
            subprocess.run(command.split(), check=True)
        if not IS_CONTROL:
            environment.update(
                LD_PRELOAD=glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")[0], FAKETIME="-0.45", FAKETIME_DONT_FAKE_MONOTONIC="1"
            )
        time.sleep(2)
        errors = subprocess.check_output([sys.executable, "-c", PROGRAM, "write"], env=environment, text=True, timeout=150).split()
        print(f"errors of 16 overwrites: {errors}")
        return "SlowDown" in errors


run_main(main)
