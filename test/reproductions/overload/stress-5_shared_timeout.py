#!/usr/bin/env python3
"""On slow drives, 150 writers of one access key share a node with 1,500 of another key. --control: 300 of the other key."""

import os
import sys

from harness.stress import IS_CONTROL, SERVER_DEFAULTS, Cluster, Load, set_slowdown

with Cluster("--nodes 4 " + SERVER_DEFAULTS) as cluster:
    body = os.urandom(40000)
    cluster.send_request("PUT", "/bucket")
    flood_key, other_key = cluster.add_key(), cluster.add_key()
    set_slowdown(cluster, 400)

    def start_load(name, key, worker_count):
        return Load(
            name,
            cluster.ports[:1],
            key,
            worker_count,
            lambda client, worker_index, iteration: client.send("PUT", f"/bucket/{name}/{worker_index}-{iteration}", body=body),
            duration=10,
            pause=0.3,
        )

    flood, other = start_load("flood", flood_key, 300 if IS_CONTROL else 1500), start_load("other key", other_key, 150)
    flood.wait_for_summary(), other.wait_for_summary()
    early_count = sum(sample.outcome == "503 SlowDown" and sample.latency < 4.5 for sample in other.samples)
    print("PUTs of the other key that were refused within 4.5 s:", early_count)
sys.exit(1 if early_count > len(other.samples) / 100 else 0)
