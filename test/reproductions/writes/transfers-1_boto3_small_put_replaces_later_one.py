"""Behind the HAProxy example, a known boto3 client's PUT of 3 kB that timed out after 4 s replaces a later acknowledged PUT.

Half of the packets between the clients and HAProxy are dropped at random for 14 s. Over TLS, boto3 sends every PUT with
"Transfer-Encoding: chunked". --control makes it send Content-Length instead, with the same loss. --no-loss drops no packets.
"""

import subprocess
import sys
import time

import boto3
from botocore.config import Config
from botocore.exceptions import BotoCoreError, ClientError

from harness.isolated_cluster import IS_CONTROL, Cluster, map_parallel, run_main
from harness.load_balancers import ENDPOINT, start_load_balancer

CLIENT_COUNT, ROUND_COUNT, TIMEOUT_SECONDS, LOSS_SECONDS = 90, 5, 4, 14
LOSS_PERCENT = 0 if "--no-loss" in sys.argv else 50
LOSS_RULES = f"""add table inet loss; add chain inet loss input {{ type filter hook input priority 0; }};
    add rule inet loss input tcp dport 8443 numgen random mod 100 >= {100 - LOSS_PERCENT} drop
    add rule inet loss input tcp sport 8443 numgen random mod 100 >= {100 - LOSS_PERCENT} drop"""


def run_round(cluster, clients, round_index):
    """Return the number of PUTs that failed, and the number of keys that lost their later write."""
    keys = {f"{round_index}/{index}": client for index, client in enumerate(clients)}
    for _ in range(3):  # Every node learns the clock of the client, and each client has an open connection.
        map_parallel(lambda client: client.head_bucket(Bucket="results"), clients)

    def write_twice(key):
        has_failed = False
        try:
            keys[key].put_object(Bucket="results", Key=key, Body=b"old" * 1000)
        except (BotoCoreError, ClientError):
            has_failed = True
        assert cluster.send_request(cluster.endpoints[1], "PUT", f"/results/{key}", body=b"new").status == 200
        return has_failed

    subprocess.run(["nft", LOSS_RULES if LOSS_PERCENT else "add table inet loss"], check=True)
    end_time = time.monotonic() + LOSS_SECONDS
    failures = map_parallel(write_twice, keys, CLIENT_COUNT)
    time.sleep(max(0, end_time - time.monotonic()))
    subprocess.run(["nft", "delete table inet loss"], check=True)
    time.sleep(5)
    responses = [cluster.send_request(cluster.endpoints[2], "GET", f"/results/{key}") for key in keys]
    assert {response.status for response in responses} == {200}
    return sum(failures), sum(response.body != b"new" for response in responses)


def main():
    with Cluster("--tls") as cluster:
        subprocess.run("ip link set lo mtu 1500".split(), check=True)
        cluster.put_objects("results", [])
        start_load_balancer(cluster, "haproxy.cfg")
        config = Config(
            read_timeout=TIMEOUT_SECONDS,
            connect_timeout=TIMEOUT_SECONDS,
            retries={"total_max_attempts": 1},
            request_checksum_calculation="when_required" if IS_CONTROL else "when_supported",
        )
        session = boto3.Session(*cluster.root_key, region_name="us-east-1")
        clients = [
            session.client("s3", endpoint_url=ENDPOINT, verify=str(cluster.directory / "s3.crt"), config=config)
            for _ in range(CLIENT_COUNT)
        ]
        total_lost_count = 0
        for round_index in range(ROUND_COUNT):
            failure_count, lost_count = run_round(cluster, clients, round_index)
            print(
                f"round {round_index}: {failure_count} of {CLIENT_COUNT} PUTs failed, and {lost_count} replaced the later write", flush=True
            )
            total_lost_count += lost_count
        return total_lost_count > 0


run_main(main)
