"""Requests that wait for a paused node never end once the proxy has replaced that node, its only endpoint.

--control: --endpoints also names a second node, so nothing is replaced.
"""

import os
import signal
import time

from harness.isolated_cluster import BINARY, IS_CONTROL, Cluster, map_parallel, run_main, wait_until
from harness.proxies import PROXY_ENDPOINT

CLIENT_TIMEOUT_SECONDS = 75
BODY = bytes(1000)


def main():
    with Cluster() as cluster:
        cluster.put_objects("data", ["key"])
        endpoints = ",".join(cluster.endpoints[: 2 if IS_CONTROL else 1])
        cluster.start_process([BINARY, "proxy", "--endpoints", endpoints], "proxy", env=cluster.get_environment())
        wait_until(lambda: cluster.send_request(PROXY_ENDPOINT, "GET", "/").status == 200)
        time.sleep(3)

        def send_after_delay(request):
            method, delay_seconds = request
            time.sleep(delay_seconds)
            start_time = time.monotonic()
            body = BODY if method == "PUT" else None
            status = cluster.send_request(PROXY_ENDPOINT, method, "/data/key", body=body, timeout_seconds=CLIENT_TIMEOUT_SECONDS).status
            print(
                f"{method} sent {delay_seconds} s into the pause: {status or 'no answer'} after {time.monotonic() - start_time:.1f} s\n",
                end="",
            )
            return status

        pid = cluster.info["nodes"][0]["pid"]
        os.kill(pid, signal.SIGSTOP)
        try:
            statuses = map_parallel(send_after_delay, [(method, delay) for delay in (0.1, 1, 2, 8) for method in ("GET", "PUT")])
        finally:
            os.kill(pid, signal.SIGCONT)
        return 0 in statuses


run_main(main)
