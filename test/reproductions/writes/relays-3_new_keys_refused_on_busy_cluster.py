"""Behind the HAProxy example, a client whose clock is 2 minutes ahead gets 503 for PUTs of keys that nobody has ever written, while the cluster is busy.

The AWS JavaScript SDK signs its first requests by its own clock (libfaketime), and later ones by the Date of the last response.
Another client writes 1,000 other keys a second. --control: the clock is exact. Needs node, and @aws-sdk/client-s3 in NODE_PATH.
"""

import glob
import json
import os
import subprocess
import time

from harness.isolated_cluster import BINARY, IS_CONTROL, Cluster, run_main
from harness.load_balancers import ENDPOINT, start_load_balancer

LOAD_SECONDS = 135
PROGRAM = """
const {S3} = require("@aws-sdk/client-s3"), client = new S3({forcePathStyle: true}), counts = {};
const record = outcome => { counts[outcome] = (counts[outcome] ?? 0) + 1; };
Promise.all(Array.from({length: 16}, async (_, worker) => {
  for (let index = 0; index < 6; index++) {
    await client.putObject({Bucket: "results", Key: `new/${worker}/${index}`, Body: "content"}).then(() => record("200"), error => record(`${error.name} after ${error.$metadata.attempts} attempts`));
  }
})).then(() => console.log(JSON.stringify(counts)));
"""


def main():
    with Cluster("--tls") as cluster:
        cluster.put_objects("results", [])
        start_load_balancer(cluster, "haproxy.cfg")
        load = cluster.start_process(
            [BINARY, "bench", "load", f"--dev-dir={cluster.data_directory}", "--tiny", "--writes-per-second=1000", "--concurrency=64"],
            "load",
            env=cluster.get_environment(GOMAXPROCS="2"),
        )
        time.sleep(LOAD_SECONDS)
        assert load.poll() is None
        environment = cluster.get_environment(
            AWS_ENDPOINT_URL=ENDPOINT,
            NODE_EXTRA_CA_CERTS=str(cluster.directory / "s3.crt"),
            NODE_PATH=os.environ["NODE_PATH"],
            NODE_NO_WARNINGS="1",
        )
        if not IS_CONTROL:
            environment.update(
                LD_PRELOAD=glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")[0], FAKETIME="+120", FAKETIME_DONT_FAKE_MONOTONIC="1"
            )
        counts = json.loads(subprocess.check_output(["node", "-e", PROGRAM], env=environment, timeout=100))
        print("PUTs of new keys:", counts)
        return set(counts) != {"200"}


run_main(main)
