"""With the HAProxy example as the proxy's endpoint, a write to a paused node must move to another within 20 s. --control gives the proxy the nodes."""

import os
import signal
import time

from harness.isolated_cluster import BINARY, IS_CONTROL, Cluster, map_parallel, run_main, wait_until
from harness.load_balancers import ENDPOINT, start_load_balancer
from harness.proxies import PROXY_ENDPOINT, start_proxy

CLIENT_TIMEOUT_SECONDS, MAX_EXPECTED_SECONDS = 70, 20


def main():
    with Cluster("--tls") as cluster:
        cluster.put_objects("data", [])
        if not IS_CONTROL:
            start_load_balancer(cluster, "haproxy.cfg")
            cluster.start_process(
                [BINARY, "proxy", "--endpoints", ENDPOINT], "proxy", env={**cluster.get_environment(), "AWS_CA_BUNDLE": "s3.crt"}
            )
            wait_until(lambda: cluster.send_request(PROXY_ENDPOINT, "GET", "/").status == 200)
        else:
            start_proxy(cluster)

        def time_put(index):
            start = time.monotonic()
            response = cluster.send_request(PROXY_ENDPOINT, "PUT", f"/data/{index}", body=b"value", timeout_seconds=CLIENT_TIMEOUT_SECONDS)
            return round(time.monotonic() - start), response.status

        assert {status for _, status in map_parallel(time_put, range(200), 32)} == {200}
        pid = cluster.info["nodes"][3]["pid"]
        os.kill(pid, signal.SIGSTOP)
        delayed = [result for result in map_parallel(time_put, range(64), 32) if result[0] > 2 or result[1] != 200]
        os.kill(pid, signal.SIGCONT)
        print("(seconds, status) of the delayed PUTs, where status 0 is the client's timeout:", delayed)
        assert delayed, "no PUT reached the paused node"
        return any(seconds > MAX_EXPECTED_SECONDS or status != 200 for seconds, status in delayed)


run_main(main)
