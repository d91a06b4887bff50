"""Behind the HAProxy example, on one machine whose clock is 10 s behind, the AWS CLI cannot delete its own new object once the JavaScript SDK has run there.

Both clients have the same clock (libfaketime), but the SDK corrects its signatures by the Date of each response.
--control: the SDK does not run. Needs node, and @aws-sdk/client-s3 in NODE_PATH.
"""

import glob
import os
import subprocess
import time

from harness.isolated_cluster import IS_CONTROL, Cluster, map_parallel, run_main
from harness.load_balancers import ENDPOINT, start_load_balancer
from harness.proxies import run_key_command

PROGRAM = """
const client = new (require("@aws-sdk/client-s3").S3)({forcePathStyle: true}), request = {Bucket: "results"};
client.headBucket(request).then(() => Promise.all(Array.from({length: 32}, () => client.headBucket(request))));
"""


def main():
    with Cluster("--tls") as cluster:
        cluster.put_objects("results", [])
        start_load_balancer(cluster, "haproxy.cfg")
        certificate = str(cluster.directory / "s3.crt")
        # The harness has the right clock, so the clients use another key.
        access_key, secret_key = run_key_command(cluster, "add", "--read-write", "results")
        environment = {
            **cluster.get_environment(AWS_ENDPOINT_URL=ENDPOINT, AWS_ACCESS_KEY_ID=access_key, AWS_SECRET_ACCESS_KEY=secret_key),
            "AWS_CA_BUNDLE": certificate,
            "NODE_EXTRA_CA_CERTS": certificate,
            "NODE_PATH": os.environ["NODE_PATH"],
            "NODE_NO_WARNINGS": "1",
            "PYTHONWARNINGS": "ignore",
            "LD_PRELOAD": glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")[0],
            "FAKETIME": "-10",
            "FAKETIME_DONT_FAKE_MONOTONIC": "1",
        }
        time.sleep(12)  # Until then, the creation of the bucket would refuse the first PUT too.
        if not IS_CONTROL:
            subprocess.run(["node", "-e", PROGRAM], env=environment, check=True, timeout=60)
        environment["FAKETIME_DONT_FAKE_MONOTONIC"] = "0"  # Otherwise libfaketime fails time.sleep with EINVAL.

        def put_then_delete(index):
            command = (
                f"aws s3api put-object --bucket results --key lock{index} && aws s3api delete-object --bucket results --key lock{index}"
            )
            return subprocess.run(
                command, shell=True, env=environment, capture_output=True, text=True, timeout=120, check=False
            ).stderr.strip()[:400]

        errors = map_parallel(put_then_delete, range(6), 3)
        print(f"{errors=}")
        assert all(not error or "SlowDown" in error for error in errors)
        return any(errors)


run_main(main)
