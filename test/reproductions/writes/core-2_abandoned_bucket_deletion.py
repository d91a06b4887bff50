"""An abandoned DeleteBucket must not discard a multipart upload that began after its client's timeout.

The client reaches the paused node 0 through HAProxy with default options, and times out after 2 s.
--control adds `option abortonclose`, which passes the client's close to the node.
"""

import re
import signal
import subprocess
import time

from harness.installed_cluster import Cluster, run_scenario, wait_until

BALANCER_INDEX = 100
HAPROXY_CONFIGURATION = """defaults
  mode http
  timeout connect 5s
  timeout client 60s
  timeout server 60s
  {option}
listen s3
  bind {balancer_host}:{port}
  server node0 {node_host}:{port}
"""


def run_trial(cluster, bucket):
    """Return whether an acknowledged part was lost."""
    cluster.create_bucket(bucket)
    path = f"/{bucket}/sample.bam"
    cluster.processes[0].send_signal(signal.SIGSTOP)
    time.sleep(0.2)
    assert cluster.send_request(BALANCER_INDEX, "DELETE", f"/{bucket}", timeout_seconds=2).status == 0
    assert cluster.send_request(1, "HEAD", f"/{bucket}").status == 200
    upload_id = re.search(rb"<UploadId>(\w+)", cluster.send_request(1, "POST", path, {"uploads": ""}).body)[1]
    part = cluster.send_request(1, "PUT", path, {"uploadId": upload_id, "partNumber": 1}, body=b"content")
    assert part.status == 200, part
    cluster.processes[0].send_signal(signal.SIGCONT)
    time.sleep(4)
    cluster.wait_until_ready()
    part_element = f"<Part><PartNumber>1</PartNumber><ETag>{part.headers['ETag']}</ETag></Part>"
    document = f"<CompleteMultipartUpload>{part_element}</CompleteMultipartUpload>"
    completion = cluster.send_request(1, "POST", path, {"uploadId": upload_id}, body=document.encode())
    print(f"completion: status={completion.status}, code={re.findall(rb'<Code>([^<]*)', completion.body)}")
    assert completion.status in (200, 404), completion
    return completion.status == 404


def check_abandoned_deletion(is_control):
    with Cluster(node_count=4, disk_count=1, set_size=4, parity=1) as cluster:
        cluster.start_service()
        configuration_path = cluster.directory / "haproxy.cfg"
        configuration_path.write_text(
            HAPROXY_CONFIGURATION.format(
                option="option abortonclose" if is_control else "",
                balancer_host=cluster.get_name(BALANCER_INDEX),
                node_host=cluster.get_name(0),
                port=cluster.port,
            )
        )
        with subprocess.Popen(["haproxy", "-db", "-f", configuration_path]) as balancer:
            try:
                assert wait_until(lambda: cluster.send_request(BALANCER_INDEX, "HEAD", "/data").status == 200, 10)
                return sum(run_trial(cluster, f"bucket{index}") for index in range(3)) > 0
            finally:
                balancer.kill()


run_scenario(check_abandoned_deletion)
