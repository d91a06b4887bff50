"""Behind the HAProxy example, copies onto themselves get 503 while two clients whose clocks are 3 s behind write the key.

--control: the clocks are right.
"""

import collections
import os
import time

from harness.isolated_cluster import IS_CONTROL, Cluster, map_parallel, run_main
from harness.load_balancers import ENDPOINT, start_load_balancer

PATH = "/data/status"
COPY_HEADERS = {"x-amz-copy-source": PATH, "x-amz-metadata-directive": "REPLACE"}
CLOCK_LAG_SECONDS = 0 if IS_CONTROL else 3


def main():
    convert_to_utc = time.gmtime
    time.gmtime = lambda: convert_to_utc(time.time() - CLOCK_LAG_SECONDS)  # The clock of Cluster.sign_request.
    with Cluster("--tls") as cluster:
        start_load_balancer(cluster, "haproxy.cfg")
        cluster.put_objects("data", ["status"])
        deadline = time.monotonic() + 20

        def run_client(index):
            statuses = collections.Counter()
            time.sleep(index * 0.4)
            while time.monotonic() < deadline:
                options = {"body": os.urandom(100)} if index else {"headers": COPY_HEADERS}
                statuses[cluster.send_request(ENDPOINT, "PUT", PATH, **options).status] += 1
            return statuses

        copy_statuses, *put_statuses = map_parallel(run_client, range(3))
        print(f"{copy_statuses=} {put_statuses=}")
        return copy_statuses[503] > copy_statuses.total() / 100


run_main(main)
