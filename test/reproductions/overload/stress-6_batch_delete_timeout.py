#!/usr/bin/env python3
"""48 concurrent DeleteObjects of 1,000 keys on very slow drives. --control: 2 at a time, for the same 45 s."""

import collections
import json
import re
import sys

from harness.stress import IS_CONTROL, SERVER_DEFAULTS, Cluster, Load, set_slowdown

with Cluster("--nodes 4 --s3-request-log none " + SERVER_DEFAULTS) as cluster:
    cluster.send_request("PUT", "/bucket")
    set_slowdown(cluster, 3000)

    async def delete_batch(client, worker_index, iteration):
        response = await client.delete_objects("bucket", [f"{worker_index}-{iteration}-{index}" for index in range(1000)])
        return json.dumps(
            {"complete batches": int(response.outcome == "200"), **collections.Counter(re.findall(r"<Code>(\w+)", response.body.decode()))}
        )

    load = Load("batches", cluster.ports[:1], cluster.root_key, 2 if IS_CONTROL else 48, delete_batch, duration=40).wait_for_summary(
        is_printed=False
    )
    counts = sum((collections.Counter(json.loads(sample.outcome)) for sample in load.samples), collections.Counter())
    print(len(load.samples), "batches:", dict(counts))
sys.exit(1 if counts["complete batches"] < len(load.samples) / 2 else 0)
