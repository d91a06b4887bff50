#!/usr/bin/env python3
"""A closed loop of 1,000 PUTs of 200 KiB to one node. --control: 500 PUTs. Needs 3 GB in TMPDIR."""

import os
import sys

from harness.stress import IS_CONTROL, SERVER_DEFAULTS, Cluster, Load

with Cluster("--nodes 4 " + SERVER_DEFAULTS) as cluster:
    body = os.urandom(200 << 10)
    cluster.send_request("PUT", "/bucket")
    worker_count = 500 if IS_CONTROL else 1000
    load = Load(
        f"{worker_count} writers",
        cluster.ports[:1],
        cluster.root_key,
        worker_count,
        lambda client, worker_index, _: client.send("PUT", f"/bucket/{worker_index}", body=body),
        iteration_count=8000 // worker_count,
    ).wait_for_summary()
    print("longest wait of a refused PUT:", max([sample.latency for sample in load.samples if sample.outcome != "200"], default=None))
sys.exit(1 if load.success_ratio < 0.99 else 0)
