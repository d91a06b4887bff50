"""pyarrow.fs.copy_files returns normally, and stores nothing, if its upload fails after it was created.

Two of four nodes are killed during the upload, so the node answers 503. --control kills none.
"""

import subprocess

from harness.clients import kill_node, list_keys, restart_nodes, start_client
from harness.isolated_cluster import IS_CONTROL, Cluster, run_main, wait_until

PROGRAM = """
import os
from pyarrow import fs
store = fs.S3FileSystem(endpoint_override=os.environ["AWS_ENDPOINT_URL"], region="us-east-1")
fs.copy_files("reads.bam", "results/reads.bam", destination_filesystem=store)
print("copy_files returned")
"""


def limit_request_rate(rate):
    for command in (
        "ip link set lo mtu 1500",
        "tc qdisc add dev lo root handle 1: htb",
        f"tc class add dev lo parent 1: classid 1:2 htb rate {rate} quantum 1500",
        "tc filter add dev lo parent 1: protocol ip u32 match ip dport 9000 0xffff flowid 1:2",
    ):
        subprocess.run(command.split(), check=True)


def main():
    with Cluster() as cluster:
        cluster.put_objects("results", [])
        (cluster.directory / "reads.bam").write_bytes(bytes(12 << 20))
        limit_request_rate("20mbit")
        process = start_client(cluster, cluster.endpoints[0], ["pyarrow-python", "-c", PROGRAM])
        wait_until(lambda: b"<Upload>" in cluster.send_request(cluster.endpoints[1], "GET", "/results", {"uploads": ""}).body)
        killed_nodes = [] if IS_CONTROL else cluster.info["nodes"][2:]
        for node in killed_nodes:
            kill_node(node)
        output, error_output = process.communicate(timeout=120)
        restart_nodes(cluster, killed_nodes)
        stored_keys = list_keys(cluster, "results", cluster.endpoints[1])
        print(f"exit status {process.returncode}, stdout {output!r}, stderr {error_output[-400:]!r}, stored keys {stored_keys}")
        return process.returncode == 0 and not stored_keys


run_main(main)
