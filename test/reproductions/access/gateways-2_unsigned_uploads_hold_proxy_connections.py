"""A request without any signature keeps a proxy's connection for 20 s at the limit, instead of 1 s, after 40 KB of its body.

Clients of this test fill the connections of a proxy with --memory=128MiB, and reconnect when they are closed.
--control sends 20 KB of the body, which is below the threshold for progress.
"""

import asyncio
import contextlib
import resource
import time

from harness.access_requests import encode_request_header, run_reproduction
from harness.isolated_cluster import IS_CONTROL, Cluster
from harness.proxies import PROXY_ENDPOINT, start_proxy

CONNECTION_COUNT, MAX_WAIT_SECONDS = 2000, 12
SENT_BYTES = 20_000 if IS_CONTROL else 40_000
REQUEST = encode_request_header("PUT", "/results/other", {"Host": "localhost", "Content-Length": "1000000"}) + b"x" * SENT_BYTES


async def repeat_stalled_request() -> None:
    while True:
        with contextlib.suppress(OSError):
            reader, writer = await asyncio.open_connection("127.0.0.1", 8900)
            try:
                writer.write(REQUEST)
                await reader.read()
            finally:
                writer.transport.abort()
        await asyncio.sleep(0.05)


async def measure_signed_request(cluster: Cluster) -> tuple[int, float]:
    tasks = [asyncio.create_task(repeat_stalled_request()) for _ in range(CONNECTION_COUNT)]
    await asyncio.sleep(3)
    start_time = time.monotonic()
    response = await asyncio.to_thread(cluster.send_request, PROXY_ENDPOINT, "GET", "/results/object", timeout_seconds=60)
    for task in tasks:
        task.cancel()
    return response.status, time.monotonic() - start_time


def main() -> tuple[bool, str]:
    hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    with Cluster() as cluster:
        start_proxy(cluster, "--memory=128MiB")
        cluster.put_objects("results", ["object"])
        status, wait_seconds = asyncio.run(measure_signed_request(cluster))
        return status != 200 or wait_seconds > MAX_WAIT_SECONDS, f"the root key's GET got status {status} after {wait_seconds:.1f} s"


run_reproduction(main)
