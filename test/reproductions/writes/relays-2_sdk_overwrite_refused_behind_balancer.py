"""Behind an example load balancer, a single client of the AWS JavaScript SDK gets 503 for an overwrite of its own acknowledged PUT.

The SDK signs its first request by its own clock, and later ones by the Date of the last response. A node takes the difference for a delay.
Default: the client's clock is 5 s ahead (libfaketime), and the SDK has its default retries. --control: the clock is exact.
--nginx: the nginx example. --direct: a node.
Needs node, and @aws-sdk/client-s3 in NODE_PATH.
"""

import glob
import json
import os
import subprocess
import sys
import time

from harness.isolated_cluster import IS_CONTROL, Cluster, run_main
from harness.load_balancers import ENDPOINT, start_load_balancer

PROGRAM = """
const {S3} = require("@aws-sdk/client-s3"), {setTimeout: sleep} = require("timers/promises");
const client = new S3({forcePathStyle: true}), Bucket = "results", counts = {}, deadline = Date.now() + 20000;
const record = outcome => { counts[outcome] = (counts[outcome] ?? 0) + 1; };
(async () => {
  await Promise.all(Array.from({length: 16}, (_, index) => client.putObject({Bucket, Key: `report${index}`, Body: "done"})));
  for (let index = 0; Date.now() < deadline; index++) {
    await client.putObject({Bucket, Key: `status${index}`, Body: "running"});
    await sleep(Math.random() * 100);
    await client.putObject({Bucket, Key: `status${index}`, Body: "done"}).then(
      response => record(`200 after ${response.$metadata.attempts} attempts`), error => record(`${error.name} after ${error.$metadata.attempts} attempts`));
  }
  console.log(JSON.stringify(counts));
})();
"""


def main():
    with Cluster("--tls") as cluster:
        cluster.put_objects("results", [])
        endpoint, certificate = cluster.endpoints[0], cluster.info["ca_certificate"]
        if "--direct" not in sys.argv:
            start_load_balancer(cluster, "nginx.conf" if "--nginx" in sys.argv else "haproxy.cfg")
            endpoint, certificate = ENDPOINT, str(cluster.directory / "s3.crt")
        environment = cluster.get_environment(
            AWS_ENDPOINT_URL=endpoint, NODE_EXTRA_CA_CERTS=certificate, NODE_PATH=os.environ["NODE_PATH"], NODE_NO_WARNINGS="1"
        )
        if not IS_CONTROL:
            environment.update(
                LD_PRELOAD=glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")[0], FAKETIME="+5", FAKETIME_DONT_FAKE_MONOTONIC="1"
            )
        time.sleep(8)  # Within 5 s of the creation of the bucket, even the first PUT of a key is refused.
        counts = json.loads(subprocess.check_output(["node", "-e", PROGRAM], env=environment, timeout=150))
        print("second PUTs:", counts)
        return any(outcome.startswith("SlowDown") for outcome in counts)


run_main(main)
