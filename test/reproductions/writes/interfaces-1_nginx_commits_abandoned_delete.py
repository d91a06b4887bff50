"""Behind the nginx example, a DeleteObjects that boto3 gave up during a partition deletes later acknowledged PUTs.

--haproxy, --proxy and --direct select other routes. --control has no partition.
"""

import subprocess
import sys
import time

import boto3
import botocore.config
import botocore.exceptions

from harness.isolated_cluster import IS_CONTROL, Cluster, map_parallel, run_main
from harness.load_balancers import ENDPOINT, start_load_balancer
from harness.proxies import PROXY_ENDPOINT, start_proxy

BATCHES = [[f"project/sample{batch:04}/run/results/part-{index:05}.vcf.gz" for index in range(50 + 2 * batch)] for batch in range(40)]


def start_route(cluster):
    """Return the endpoint and its CA certificate."""
    if "--direct" in sys.argv:
        return cluster.endpoints[0], cluster.info["ca_certificate"]
    if "--proxy" in sys.argv:
        start_proxy(cluster)
        return PROXY_ENDPOINT, None
    start_load_balancer(cluster, "haproxy.cfg" if "--haproxy" in sys.argv else "nginx.conf")
    return ENDPOINT, str(cluster.directory / "s3.crt")


def main():
    subprocess.run(["ip", "link", "set", "lo", "mtu", "1500"], check=True)
    with Cluster("--tls") as cluster:
        (endpoint, certificate), other_endpoint = start_route(cluster), cluster.endpoints[3]
        cluster.put_objects("data", [key for batch in BATCHES for key in batch])
        session = boto3.Session(*cluster.root_key, region_name="us-east-1")
        config = botocore.config.Config(read_timeout=5, retries={"total_max_attempts": 1})
        clients = [session.client("s3", endpoint_url=endpoint, verify=certificate, config=config) for _ in BATCHES]
        map_parallel(lambda client: client.put_object(Bucket="data", Key="first", Body=b"value"), clients, len(clients))

        def delete_then_put(index):
            has_timed_out = False
            try:
                clients[index].delete_objects(Bucket="data", Delete={"Objects": [{"Key": key} for key in BATCHES[index]]})
            except botocore.exceptions.ReadTimeoutError:
                has_timed_out = True
            assert cluster.send_request(other_endpoint, "PUT", f"/data/{BATCHES[index][0]}", body=b"new").status == 200
            return has_timed_out

        action = "accept" if IS_CONTROL else "drop"
        rules = f"table ip partition {{ chain input {{ type filter hook input priority 0; tcp dport {endpoint.rpartition(':')[2]} {action}; }}; }}\n"
        subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)
        timeout_count = sum(map_parallel(delete_then_put, range(len(clients)), len(clients)))
        subprocess.run(["nft", "delete", "table", "ip", "partition"], check=True)
        time.sleep(14)  # Covers the retransmissions at about 6.4 s and 13 s.
        statuses = [cluster.send_request(other_endpoint, "GET", f"/data/{batch[0]}").status for batch in BATCHES]
        assert set(statuses) <= {200, 404}, statuses
        print(f"{timeout_count} requests timed out; {statuses.count(404)} of {len(statuses)} acknowledged PUTs are lost")
        return 404 in statuses


run_main(main)
