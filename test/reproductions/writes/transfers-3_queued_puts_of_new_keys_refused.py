"""Behind the HAProxy example, PUTs of keys that nobody has ever written get 503 "a newer write may exist" on a healthy, busy cluster.

A program starts 2,000 PUTs of 64 kB at once with the AWS JavaScript SDK, which signs each and then queues it for one of its
50 sockets. Its link has 8 Mbit/s, so the queue takes over 2 minutes. Another client writes 1,000 other keys a second. All clocks are exact.
--control: the same program and load, directly to a node. --idle: no other client. --nginx: the nginx example.
Needs node, and @aws-sdk/client-s3 in NODE_PATH.
"""

import json
import os
import subprocess
import sys

from harness.isolated_cluster import BINARY, IS_CONTROL, Cluster, run_main
from harness.load_balancers import ENDPOINT, start_load_balancer

PROGRAM = """
const {S3} = require("@aws-sdk/client-s3"), client = new S3({forcePathStyle: true}), counts = {}, body = Buffer.alloc(64000);
const record = outcome => { counts[outcome] = (counts[outcome] ?? 0) + 1; };
Promise.all(Array.from({length: 2000}, (_, index) => client.putObject({Bucket: "results", Key: `new/${index}`, Body: body})
  .then(() => record("200"), error => record(`${error.name}: ${error.message}`)))).then(() => console.log(JSON.stringify(counts)));
"""


def limit_upload_rate(port):
    for command in (
        "ip link set lo mtu 1500",
        "tc qdisc add dev lo root handle 1: htb",
        "tc class add dev lo parent 1: classid 1:2 htb rate 8mbit quantum 1500",
        "tc qdisc add dev lo parent 1:2 bfifo limit 10000000",
        f"tc filter add dev lo parent 1: protocol ip u32 match ip dport {port} 0xffff flowid 1:2",
    ):
        subprocess.run(command.split(), check=True)


def main():
    with Cluster("--tls") as cluster:
        cluster.put_objects("results", [])
        endpoint, certificate = cluster.endpoints[0], cluster.info["ca_certificate"]
        if not IS_CONTROL:
            start_load_balancer(cluster, "nginx.conf" if "--nginx" in sys.argv else "haproxy.cfg")
            endpoint, certificate = ENDPOINT, str(cluster.directory / "s3.crt")
        limit_upload_rate(endpoint.rpartition(":")[2])
        command = [
            BINARY,
            "bench",
            "load",
            "--endpoints",
            ",".join(cluster.endpoints[1:]),
            "--tiny",
            "--writes-per-second=1000",
            "--concurrency=64",
        ]
        load = None if "--idle" in sys.argv else cluster.start_process(command, "load", env=cluster.get_environment(GOMAXPROCS="2"))
        environment = cluster.get_environment(
            AWS_ENDPOINT_URL=endpoint, NODE_EXTRA_CA_CERTS=certificate, NODE_PATH=os.environ["NODE_PATH"], NODE_NO_WARNINGS="1"
        )
        counts = json.loads(subprocess.check_output(["node", "-e", PROGRAM], env=environment, timeout=200))
        assert load is None or load.poll() is None
        print("PUTs of new keys, after the SDK's retries:", counts)
        return any("newer write" in outcome for outcome in counts)


run_main(main)
