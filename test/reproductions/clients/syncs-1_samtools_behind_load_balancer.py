"""samtools exits with 0 behind the nginx example if its last part fails, here because another client has aborted the upload.

--haproxy: the HAProxy example. --direct: a node, over TLS.
"""

import re
import subprocess
import sys

from harness.isolated_cluster import Cluster, run_main, wait_until
from harness.load_balancers import ENDPOINT, start_load_balancer

UPLOAD_COUNT = 8
ALIGNMENTS = b"@HD\tVN:1.6\n@SQ\tSN:chr1\tLN:100\n" + b"read1\t0\tchr1\t7\t60\t4M\t*\t0\t0\tACGT\tIIII\n" * 5000


def list_uploads(cluster):
    body = cluster.send_request(cluster.endpoints[0], "GET", "/results", {"uploads": ""}).body.decode()
    return re.findall(r"<Upload>.*?<Key>(.*?)<.*?<UploadId>(.*?)<", body)


def main():
    with Cluster("--tls") as cluster:
        cluster.put_objects("results", [])
        endpoint, certificate = cluster.endpoints[0], cluster.info["ca_certificate"]
        if "--direct" not in sys.argv:
            start_load_balancer(cluster, "haproxy.cfg" if "--haproxy" in sys.argv else "nginx.conf")
            endpoint, certificate = ENDPOINT, cluster.directory / "s3.crt"
        # samtools 1.16 applies CURL_CA_BUNDLE only to reads. The mount belongs to this script's namespace.
        subprocess.run(["mount", "--bind", certificate, "/etc/ssl/certs/ca-certificates.crt"], check=True)
        environment = cluster.get_environment(
            HTS_S3_HOST=endpoint.removeprefix("https://"), HTS_S3_ADDRESS_STYLE="path", AWS_DEFAULT_REGION="us-east-1"
        )
        commands = [["samtools", "view", "-b", "-o", f"s3+https://results/reads{index}.bam", "-"] for index in range(UPLOAD_COUNT)]
        processes = [cluster.start_process(command, "samtools", env=environment, stdin=subprocess.PIPE) for command in commands]
        for process in processes:
            process.stdin.write(ALIGNMENTS)
            process.stdin.flush()
        wait_until(lambda: len(list_uploads(cluster)) == UPLOAD_COUNT)
        for key, upload_id in list_uploads(cluster):
            assert cluster.send_request(cluster.endpoints[0], "DELETE", f"/results/{key}", {"uploadId": upload_id}).status == 204
        for process in processes:
            process.communicate(timeout=60)
        exit_statuses = [process.returncode for process in processes]
        print(f"{exit_statuses=}")
        return 0 in exit_statuses


run_main(main)
