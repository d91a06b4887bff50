"""A job that starts beside an excess of writes through its proxy waits in the proxy's accept queue. --control sends the writes to another proxy."""

import re
import statistics
import time

from harness.dev_cluster import send_request
from harness.loaded_cluster import IS_CONTROL, Cluster, exit_with, map_parallel, run_main, wait_until

KEY_COUNT, LISTER_COUNT, MAX_FIRST_PAGE_SECONDS = 3000, 20, 5
LISTER_PORT, OTHER_PORT = 21901, 21902


def start_proxy(cluster, port):
    cluster.start_command(f"proxy --listen 127.0.0.1:{port}")
    if not wait_until(lambda: request_page(cluster, port, [], 2)[0] == 200, 20):
        raise RuntimeError(f"the proxy on port {port} did not start")


def request_page(cluster, port, query, timeout_seconds):
    """Return the status, the body and the latency of one page on a new connection."""
    start_time = time.monotonic()
    try:
        response = send_request(port, cluster.credentials, "GET", "/listed", [("list-type", "2"), *query], timeout_seconds=timeout_seconds)
        return response.status, response.body, time.monotonic() - start_time
    except OSError:
        return 0, b"", time.monotonic() - start_time


def main():
    with Cluster("--nodes=4 --disks-per-node=1") as cluster:
        cluster.start_service()
        cluster.send_request("PUT", "/listed")
        keys = [f"key-{index:05}" for index in range(KEY_COUNT)]
        if set(map_parallel(lambda key: cluster.send_request("PUT", f"/listed/{key}", body=b"x").status, keys)) != {200}:
            exit_with(2, "INCONCLUSIVE: a PUT of the listed bucket failed")
        start_proxy(cluster, LISTER_PORT)
        start_proxy(cluster, OTHER_PORT)
        endpoint = f"http://127.0.0.1:{OTHER_PORT if IS_CONTROL else LISTER_PORT}"
        writer = cluster.start_command("bench import --json --tiny --writes-per-second 30000 --max-puts-per-node 6000 --duration 45s", endpoint)
        time.sleep(10)
        if writer.poll() is not None:
            exit_with(2, f"INCONCLUSIVE: the import ended early: {writer.stdout.read()[-300:]}")
        pages = map_parallel(lambda _: request_page(cluster, LISTER_PORT, [], 30), range(LISTER_COUNT), LISTER_COUNT)
        for status, body, _ in pages:
            if status == 200 and re.findall(r"<Key>([^<]*)", body.decode()) != keys[:1000]:
                exit_with(1, "FAIL: a first page has wrong keys")
        median_seconds, answer_count = statistics.median(page[2] for page in pages), sum(page[0] == 200 for page in pages)
        summary = f"{answer_count} of {LISTER_COUNT} new listers got their first page, after a median of {median_seconds:.2f} s"
        exit_with(*((1, f"FAIL: {summary}") if median_seconds > MAX_FIRST_PAGE_SECONDS else (0, f"OK: {summary}")))


run_main(main)
