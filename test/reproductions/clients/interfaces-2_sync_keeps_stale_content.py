"""A sync exits with 0, and keeps stale content for good.

Default: "s5cmd sync" downloads an object while it is being overwritten. --control downloads it before the overwrite begins.
--upload: a file changes while "aws s3 sync" uploads it, and another job copies the old object. --control omits that copy.
"""

import subprocess
import sys
import time

from harness.isolated_cluster import IS_CONTROL, Cluster, run_main, wait_until
from harness.multipart import start_upload


def run_client(cluster, command):
    subprocess.run(command.split(), env=cluster.get_environment(S3_ENDPOINT_URL=cluster.endpoints[0]), cwd=cluster.directory, check=True)


def check_download(cluster):
    endpoint, command = cluster.endpoints[0], "s5cmd sync s3://data/* mirror/"
    assert cluster.send_request(endpoint, "PUT", "/data/file", body=b"OLD").status == 200
    time.sleep(2)
    upload = None if IS_CONTROL else start_upload(cluster, "/data/file", b"NEW")
    time.sleep(2)
    run_client(cluster, command)
    time.sleep(2)
    query, document = upload or start_upload(cluster, "/data/file", b"NEW")
    assert cluster.send_request(endpoint, "POST", "/data/file", query, body=document).status == 200
    for _ in range(2):
        time.sleep(2)
        run_client(cluster, command)
    return cluster.send_request(endpoint, "GET", "/data/file").body, (cluster.directory / "mirror/file").read_bytes()


def check_upload(cluster):
    endpoint, command = cluster.endpoints[0], "aws s3 sync --no-progress source s3://data"
    path = cluster.directory / "source/file"
    path.parent.mkdir()
    assert cluster.send_request(endpoint, "PUT", "/data/file", body=b"first").status == 200
    path.write_bytes(b"OLD" + bytes(40 << 20))
    (cluster.directory / ".aws").mkdir()
    (cluster.directory / ".aws/config").write_text("[default]\ns3 =\n  max_bandwidth = 4MB/s\n  max_concurrent_requests = 1\n")
    process = cluster.start_process(command.split(), "aws", env=cluster.get_environment())
    wait_until(lambda: b"<Upload>" in cluster.send_request(endpoint, "GET", "/data", {"uploads": ""}).body)
    time.sleep(3)
    with path.open("r+b") as file:
        file.write(b"NEW")
    time.sleep(2)
    if not IS_CONTROL:
        assert cluster.send_request(endpoint, "PUT", "/data/backup", headers={"x-amz-copy-source": "data/file"}).status == 200
    assert process.poll() is None and process.wait() == 0
    run_client(cluster, command)
    return path.read_bytes()[:3], cluster.send_request(endpoint, "GET", "/data/file").body[:3]


def main():
    with Cluster() as cluster:
        cluster.put_objects("data", [])
        source, destination = (check_upload if "--upload" in sys.argv else check_download)(cluster)
        print(f"after the last sync: source={source}, destination={destination}")
        return source != destination


run_main(main)
