"""samtools, connected directly to a node, exits with 0 and stores nothing if its last part gets 503.

Two of four nodes are killed after the uploads have been created. --control kills none.
"""

import subprocess

from harness.clients import kill_node, list_keys, restart_nodes, start_client
from harness.isolated_cluster import IS_CONTROL, Cluster, run_main, wait_until

UPLOAD_COUNT = 4
ALIGNMENTS = b"@HD\tVN:1.6\n@SQ\tSN:chr1\tLN:100\n" + b"read1\t0\tchr1\t7\t60\t4M\t*\t0\t0\tACGT\tIIII\n" * 5000


def main():
    with Cluster() as cluster:
        endpoint = cluster.endpoints[0]
        cluster.put_objects("results", [])
        uploads = {}
        for key in (f"reads{index}.bam" for index in range(UPLOAD_COUNT)):
            uploads[key] = start_client(
                cluster, endpoint, ["samtools", "view", "-b", "-o", f"s3+http://results/{key}", "-"], stdin=subprocess.PIPE
            )
            uploads[key].stdin.write(ALIGNMENTS)
            uploads[key].stdin.flush()
        wait_until(lambda: cluster.send_request(endpoint, "GET", "/results", {"uploads": ""}).body.count(b"<Upload>") == UPLOAD_COUNT)
        killed_nodes = [] if IS_CONTROL else cluster.info["nodes"][2:]
        for node in killed_nodes:
            kill_node(node)
        error_outputs = {key: process.communicate(timeout=90)[1] for key, process in uploads.items()}
        restart_nodes(cluster, killed_nodes)
        stored_keys = list_keys(cluster, "results", endpoint)
        for key, process in uploads.items():
            print(f"{key}: exit status {process.returncode}, stored {key in stored_keys}, stderr {error_outputs[key]!r}")
        return any(process.returncode == 0 and key not in stored_keys for key, process in uploads.items())


run_main(main)
