"""Behind an example load balancer, a JavaScript SDK program gets 503 for the overwrite of its own acknowledged PUT.

Each of 1,500 tasks writes its own key twice, in sequence. The SDK signs a request and then queues it for one of 50 sockets.
The link has 50 Mbit/s and loses nothing, and the clocks are exact. --control: the program calls a node. --nginx: the nginx example.
Needs node, and @aws-sdk/client-s3 in NODE_PATH.
"""

import json
import os
import subprocess
import sys
import time

from harness.isolated_cluster import IS_CONTROL, Cluster, run_main
from harness.load_balancers import ENDPOINT, start_load_balancer

PROGRAM = """
const client = new (require("@aws-sdk/client-s3").S3)({forcePathStyle: true}), Bucket = "results", Body = Buffer.alloc(16000), counts = {};
const recordOutcome = outcome => { counts[outcome] = (counts[outcome] ?? 0) + 1; };
const writeTwice = async Key => {
  await client.putObject({Bucket, Key, Body});
  await client.putObject({Bucket, Key, Body}).then(
    response => recordOutcome(`200 after ${response.$metadata.attempts} attempts`), error => recordOutcome(`${error.name} after ${error.$metadata.attempts} attempts`));
};
(async () => {
  for (let index = 0; index < 20; index++) await Promise.all(Array.from({length: 8}, () => client.headBucket({Bucket})));
  await Promise.all(Array.from({length: 1500}, (_, index) => writeTwice(`status${index}`)));
  console.log(JSON.stringify(counts));
})();
"""


def main():
    with Cluster("--tls") as cluster:
        cluster.put_objects("results", [])
        endpoint, certificate = cluster.endpoints[0], cluster.info["ca_certificate"]
        if not IS_CONTROL:
            start_load_balancer(cluster, "nginx.conf" if "--nginx" in sys.argv else "haproxy.cfg")
            endpoint, certificate = ENDPOINT, str(cluster.directory / "s3.crt")
        if "--unlimited" not in sys.argv:
            for command in (
                "ip link set lo mtu 1500",
                "tc qdisc add dev lo root handle 1: htb",
                "tc class add dev lo parent 1: classid 1:2 htb rate 50mbit quantum 1500",
                "tc qdisc add dev lo parent 1:2 bfifo limit 40000000",
                f"tc filter add dev lo parent 1: protocol ip u32 match ip dport {endpoint.rpartition(':')[2]} 0xffff flowid 1:2",
            ):
                subprocess.run(command.split(), check=True)
        environment = cluster.get_environment(
            AWS_ENDPOINT_URL=endpoint, NODE_EXTRA_CA_CERTS=certificate, NODE_PATH=os.environ["NODE_PATH"], NODE_NO_WARNINGS="1"
        )
        time.sleep(5)
        start_time = time.monotonic()
        counts = json.loads(subprocess.check_output(["node", "-e", PROGRAM], env=environment, timeout=160))
        print(f"second PUTs, after {time.monotonic() - start_time:.0f} s:", counts)
        return any(outcome.startswith("SlowDown") for outcome in counts)


run_main(main)
