"""Behind the nginx example, `aws s3 sync` never uploads a change that was made during the file's previous upload.

--control: the HAProxy example.
"""

import os
import subprocess
import time

from harness.isolated_cluster import IS_CONTROL, Cluster, run_main, wait_until
from harness.load_balancers import ENDPOINT, start_load_balancer
from harness.proxies import get_response_bytes

FILE_SIZE = 7 << 20  # Below the multipart threshold of the AWS CLI.


def limit_upload_rate():
    for command in (
        "ip link set lo mtu 1500",
        "tc qdisc add dev lo root handle 1: htb",
        "tc class add dev lo parent 1: classid 1:2 htb rate 10mbit quantum 1500",
        "tc filter add dev lo parent 1: protocol ip u32 match ip dport 8443 0xffff flowid 1:2",
    ):
        subprocess.run(command.split(), check=True)


def main():
    limit_upload_rate()
    with Cluster("--tls", "--s3-trusted-load-balancers=127.0.0.1") as cluster:
        start_load_balancer(cluster, "haproxy.cfg" if IS_CONTROL else "nginx.conf")
        cluster.put_objects("data", [])
        path = cluster.directory / "source" / "sample.vcf"
        path.parent.mkdir()
        path.write_bytes(b"OLD HEADER" + os.urandom(FILE_SIZE))
        time.sleep(2)
        command = [
            "aws",
            "s3",
            "sync",
            "--no-progress",
            "--endpoint-url",
            ENDPOINT,
            "--ca-bundle",
            cluster.directory / "s3.crt",
            path.parent,
            "s3://data/",
        ]
        first_sync = subprocess.Popen(command, env=cluster.get_environment())
        wait_until(lambda: get_response_bytes() > FILE_SIZE // 4)
        with path.open("r+b") as file:
            file.write(b"NEW HEADER")
        assert first_sync.wait() == 0
        time.sleep(2)
        subprocess.run(command, env=cluster.get_environment(), check=True)
        stored = cluster.send_request(cluster.endpoints[0], "GET", "/data/sample.vcf")
        assert stored.status == 200
        print(
            "after the second sync:",
            stored.body[:10],
            stored.headers["Last-Modified"],
            "; file changed at",
            time.strftime("%T", time.gmtime(path.stat().st_mtime)),
        )
        return stored.body != path.read_bytes()


run_main(main)
