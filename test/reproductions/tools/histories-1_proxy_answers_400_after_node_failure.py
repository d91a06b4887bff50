"""If a node fails during a proxied upload, the proxy must answer 503, so that the client retries (docs/user/proxy.md, Failures).

boto3 uploads 6 MiB through a proxy at a steady 384 KiB/s. The node that receives the upload is killed after 2 s.
--control uploads at 1.5 MiB/s, so that the rest of the body arrives within 10 s of the same kill.
"""

import concurrent.futures
import os
import signal
import subprocess
import time

import boto3
from boto3.s3.transfer import TransferConfig
from botocore.config import Config

from harness.installed_cluster import Cluster, run_scenario

OBJECT_SIZE = 6 << 20


def find_receiving_node(cluster):
    """Return the index of the node whose S3 port has received the most bytes on one connection."""

    def get_received_bytes(index):
        command = ["ss", "-tinH", "src", f"{cluster.get_name(index)}:{cluster.port}"]
        fields = subprocess.run(command, capture_output=True, text=True, check=True).stdout.split()
        return max([int(field.split(":")[1]) for field in fields if field.startswith("bytes_received:")], default=0)

    index = max(cluster.nodes, key=get_received_bytes)
    assert get_received_bytes(index) > 100_000, "no node is receiving the upload"
    return index


def check_upload(is_control):
    with Cluster(node_count=4, disk_count=1, set_size=4, parity=1) as cluster:
        cluster.start_service()
        cluster.start_proxy()
        client = boto3.client(
            "s3",
            endpoint_url=f"http://{cluster.get_name('proxy')}:{cluster.port}",
            aws_access_key_id=cluster.root_key[0],
            aws_secret_access_key=cluster.root_key[1],
            region_name="us-east-1",
            config=Config(retries={"mode": "standard"}),
        )
        outcomes = []

        def record_attempt(response, caught_exception, **_):
            outcomes.append(response[0].status_code if response else type(caught_exception).__name__)

        client.meta.events.register_first("needs-retry.s3.PutObject", record_attempt)
        source_path = cluster.directory / "source"
        source_path.write_bytes(os.urandom(OBJECT_SIZE))
        transfer_config = TransferConfig(max_bandwidth=(1536 if is_control else 384) << 10, preferred_transfer_client="classic")
        with concurrent.futures.ThreadPoolExecutor(1) as executor:
            upload = executor.submit(client.upload_file, str(source_path), "data", "object", Config=transfer_config)
            time.sleep(2)
            cluster.stop_nodes(find_receiving_node(cluster), signal_number=signal.SIGKILL)
            error = upload.exception()
        print(f"attempts={outcomes}, error={error}")
        assert outcomes[0] != 200, "the kill did not interrupt the upload"
        assert error is None or 400 in outcomes, "the upload failed for another reason"
        return 400 in outcomes


run_scenario(check_upload)
