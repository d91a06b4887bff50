"""Hedged reads take a proxy above --memory while a set has no quorum. --control pauses no node."""

import collections
import os
import pathlib
import re
import signal
import threading

from harness.isolated_cluster import IS_CONTROL, Cluster, map_parallel, run_main
from harness.proxies import PROXY_ENDPOINT, start_proxy

LIMIT_MIB, CLIENT_COUNT, PAUSE_SECONDS = 128, 440, 15


def main():
    with Cluster("--tls", "--nodes=16", "--disks-per-node=1", "--set-size=4") as cluster:
        cluster.put_objects("data", ["key"])
        proxy = start_proxy(cluster, f"--memory={LIMIT_MIB}MiB")
        # Two of the four disks of set 0. Every listing needs a quorum of that set.
        pids = [] if IS_CONTROL else [node["pid"] for node in cluster.info["nodes"] if node["disks"][0]["set"] == 0][:2]

        def send_signal(number):
            for pid in pids:
                os.kill(pid, number)

        def list_bucket(connection):
            headers = {"x-shardwalk-list-mode": "walk"}  # The proxy forwards this listing like a GET.
            return cluster.send_request(PROXY_ENDPOINT, "GET", "/data", headers=headers, connection=connection).status

        connections = [cluster.open_connection(PROXY_ENDPOINT) for _ in range(CLIENT_COUNT)]
        send_signal(signal.SIGSTOP)
        timer = threading.Timer(PAUSE_SECONDS, send_signal, [signal.SIGCONT])
        timer.start()
        statuses = collections.Counter(map_parallel(list_bucket, connections, CLIENT_COUNT))
        timer.join()
        peak_mib = int(re.search(r"VmHWM:\s+(\d+)", pathlib.Path(f"/proc/{proxy.pid}/status").read_text())[1]) / 1024
        print(f"peak resident memory {peak_mib:.0f} MiB, limit {LIMIT_MIB} MiB, statuses {dict(statuses)}")
        return peak_mib > LIMIT_MIB


run_main(main)
