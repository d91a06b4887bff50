"""Behind an example load balancer, samtools fails with 503 if its output key was written or deleted while it ran.

htslib reuses one x-amz-date for 60 s, which a node takes for a delay in the network. No fault is injected.
--nginx: the nginx example. --control: the key is written before samtools starts. --untouched: nobody else writes the key.
--restart: nobody else writes the key, and the nodes are restarted one by one.
"""

import os
import signal
import subprocess
import sys
import time

from harness.clients import restart_nodes
from harness.isolated_cluster import IS_CONTROL, Cluster, run_main, wait_until
from harness.load_balancers import ENDPOINT, start_load_balancer

UPLOAD_COUNT = 6
ALIGNMENTS = b"@HD\tVN:1.6\n@SQ\tSN:chr1\tLN:100\n" + b"read1\t0\tchr1\t7\t60\t4M\t*\t0\t0\tACGT\tIIII\n" * 5000


def delete_outputs(cluster):
    for index in range(UPLOAD_COUNT):
        assert cluster.send_request(cluster.endpoints[0], "DELETE", f"/results/reads{index}.bam").status == 204


def main():
    with Cluster("--tls") as cluster:
        cluster.put_objects("results", [f"reads{index}.bam" for index in range(UPLOAD_COUNT)])
        start_load_balancer(cluster, "nginx.conf" if "--nginx" in sys.argv else "haproxy.cfg")
        # samtools 1.16 applies CURL_CA_BUNDLE only to reads. The mount belongs to this script's namespace.
        subprocess.run(["mount", "--bind", cluster.directory / "s3.crt", "/etc/ssl/certs/ca-certificates.crt"], check=True)
        environment = cluster.get_environment(
            HTS_S3_HOST=ENDPOINT.removeprefix("https://"), HTS_S3_ADDRESS_STYLE="path", AWS_DEFAULT_REGION="us-east-1"
        )
        if IS_CONTROL:
            delete_outputs(cluster)
        commands = [["samtools", "view", "-b", "-o", f"s3+https://results/reads{index}.bam", "-"] for index in range(UPLOAD_COUNT)]
        processes = [cluster.start_process(command, "samtools", env=environment, stdin=subprocess.PIPE) for command in commands]
        for process in processes:
            process.stdin.write(ALIGNMENTS)
            process.stdin.flush()
        wait_until(
            lambda: cluster.send_request(cluster.endpoints[0], "GET", "/results", {"uploads": ""}).body.count(b"<Upload>") == UPLOAD_COUNT
        )
        time.sleep(4)
        if "--restart" in sys.argv:
            for node in cluster.info["nodes"]:
                os.kill(node["pid"], signal.SIGTERM)
                wait_until(lambda: not os.path.exists(f"/proc/{node['pid']}/fd/0"))
                restart_nodes(cluster, [node])
                time.sleep(2.5)
                for _ in range(8):  # Other requests of the same job.
                    cluster.send_request(ENDPOINT, "GET", "/")
        elif not IS_CONTROL and "--untouched" not in sys.argv:
            delete_outputs(cluster)
        time.sleep(4)
        for process in processes:
            process.communicate(timeout=60)
        exit_statuses = [process.returncode for process in processes]
        are_stored = [
            cluster.send_request(cluster.endpoints[0], "GET", f"/results/reads{index}.bam").body.startswith(b"\x1f\x8b")
            for index in range(UPLOAD_COUNT)
        ]
        print(f"{exit_statuses=}, {are_stored=}\n{(cluster.directory / 'samtools.log').read_text()[:700]}")
        return not all(are_stored)


run_main(main)
