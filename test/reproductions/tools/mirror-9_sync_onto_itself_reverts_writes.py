"""Sides that overlap are refused. Both sides here are one bucket, through two nodes of a store without the block API.

listing.force_walk turns that API off. With --minio, the store is MinIO under two URLs. Clients overwrite their own keys,
and read each key back before its next write. The control names one URL on both sides."""

import os
import random
import subprocess
import sys
import threading
import time

from harness.dev_cluster import send_request
from harness.sync_runs import BUG, HELD, IS_CONTROL, Cluster, run_main, run_tool, send_checked, start_tool, wait_until

WRITER_COUNT, KEYS_PER_WRITER, DURATION_SECONDS = 4, 10, 40


def start_minio(cluster):
    """Make cluster address a MinIO server instead of its nodes."""
    cluster.port += 100
    environment = {**os.environ, "MINIO_ROOT_USER": cluster.credentials[0], "MINIO_ROOT_PASSWORD": cluster.credentials[1], "MINIO_UPDATE": "off", "MINIO_BROWSER": "off"}
    subprocess.Popen(["minio", "server", "--address", f":{cluster.port}", cluster.directory / "minio"], env=environment, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)

    def is_serving():
        try:
            return send_request(cluster.port, cluster.credentials, "GET", "/").status == 200
        except OSError:
            return False

    wait_until(is_serving)


def write_keys(cluster, writer_index, deadline, reverted):
    acknowledged = {}
    while time.monotonic() < deadline:
        path = f"/results/{writer_index}-{random.randrange(KEYS_PER_WRITER)}"
        if path in acknowledged and (response := cluster.send_request("GET", path)).status == 200 and response.body != acknowledged[path]:
            reverted.append((path, acknowledged[path], response.body))
        body = str(time.monotonic_ns()).encode()
        acknowledged.pop(path, None)
        if cluster.send_request("PUT", path, body=body).status == 200:
            acknowledged[path] = body


def main():
    with Cluster("--listing-force-walk") as cluster:
        second_url = f"http://127.0.0.1:{cluster.port + 1}"
        if "--minio" in sys.argv:
            start_minio(cluster)
            second_url = f"http://localhost:{cluster.port}"
        first_url = f"http://127.0.0.1:{cluster.port}"
        send_checked(cluster, "PUT", "/results")
        send_checked(cluster, "PUT", "/results/reads.bam", body=b"reads")
        arguments = ["sync", "s3://results", "s3://results", "--source-endpoints", first_url, "--destination-endpoints", first_url if IS_CONTROL else second_url]
        statuses = [run_tool(cluster, *arguments, "--delete").returncode, run_tool(cluster, *arguments, "--check", "--compare-headers").returncode]
        reverted, deadline = [], time.monotonic() + DURATION_SECONDS
        process = start_tool(cluster, *arguments, "--delete", "--every", "20ms", stderr=subprocess.DEVNULL)
        writers = [threading.Thread(target=write_keys, args=(cluster, index, deadline, reverted)) for index in range(WRITER_COUNT)]
        for writer in writers:
            writer.start()
        for writer in writers:
            writer.join()
        process.terminate()
        process.wait()
    print("reverted (key, acknowledged, read):", reverted[:3])
    if 0 in statuses or reverted:
        return BUG, f"BUG: the sync of a bucket onto itself and its --check exit with {statuses}; it reverted {len(reverted)} acknowledged writes"
    return HELD, "held: the sync was refused, and no write was reverted"


run_main(main)
