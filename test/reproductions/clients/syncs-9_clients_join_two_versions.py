"""`s5cmd cp` and pyarrow write a file that joins two versions, and exit with 0, if the object is overwritten during the download.

No fault is injected; the link is limited so that the overwrite falls into the download. --control omits the overwrite.
"""

import os
import re
import subprocess

from harness.clients import start_client
from harness.isolated_cluster import IS_CONTROL, Cluster, run_main, wait_until
from harness.proxies import limit_response_rate

OBJECT_BYTES = 52 << 20
PROGRAM = """
import os
from pyarrow import fs
store = fs.S3FileSystem(endpoint_override=os.environ["AWS_ENDPOINT_URL"], region="us-east-1")
fs.copy_files("results/reads", "download", source_filesystem=store)
"""


def get_sent_bytes():
    return int(re.search(r"Sent (\d+)", subprocess.check_output(["tc", "-s", "class", "show", "dev", "lo"], text=True))[1])


def main():
    with Cluster() as cluster:

        def put_version(character):
            assert cluster.send_request(cluster.endpoints[1], "PUT", "/results/reads", body=character * OBJECT_BYTES).status == 200

        cluster.put_objects("results", [])
        limit_response_rate("40mbit", "9000 0xffff", queue_bytes=8 << 20)
        has_bug = False
        for command in (["s5cmd", "cp", "s3://results/reads", "download"], ["pyarrow-python", "-c", PROGRAM]):
            put_version(b"a")
            threshold = get_sent_bytes() + (2 << 20)
            process = start_client(cluster, cluster.endpoints[0], command)
            wait_until(lambda: get_sent_bytes() > threshold)
            if not IS_CONTROL:
                put_version(b"b")
            error_output = process.communicate(timeout=80)[1]
            if process.returncode != 0:
                print(f"{command[0]}: exit status {process.returncode}, stderr {error_output[-200:]!r}")
                continue
            content = (cluster.directory / "download").read_bytes()
            os.remove(cluster.directory / "download")
            old_count, new_count = content.count(b"a"), content.count(b"b")
            print(f"{command[0]}: exit status 0, stderr {error_output!r}, {old_count} bytes of the old version and {new_count} of the new")
            has_bug = has_bug or OBJECT_BYTES not in (old_count, new_count)
        return has_bug


run_main(main)
