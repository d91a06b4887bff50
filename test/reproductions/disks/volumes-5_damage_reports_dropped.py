#!/usr/bin/env python3
"""Every shard file of one disk gets one flipped bit. Clients then read every object, and the cluster becomes healthy again.

Another drive is replaced. Each corrupt shard that a read has found must be rebuilt by then. --control damages only 20 files.
"""

import re
import time
import urllib.request

from harness.growth_cluster import exit_with_result, map_parallel, print_log
from harness.volumes import IS_CONTROL, open_cluster

KEYS, REPEAT_COUNT = [f"key{number:04}" for number in range(1200)], 75_000


def sum_metric(cluster, name):
    total = 0
    for port in re.findall(r"metrics_port = (\d+)", cluster.cluster_file.read_text()):
        text = urllib.request.urlopen(f"http://127.0.0.1:{port}/metrics").read().decode()
        total += sum(float(value) for value in re.findall(rf"^{name}\S* (\S+)$", text, re.MULTILINE))
    return int(total)


def run_test():
    with open_cluster(4, 1, 4, 1) as (cluster, _):
        cluster.start_service()
        cluster.put_objects(3, KEYS, REPEAT_COUNT)
        time.sleep(2)
        damaged_paths = cluster.list_shard_files(0, 0)[: 20 if IS_CONTROL else None]
        for path in damaged_paths:
            content = bytearray(path.read_bytes())
            content[1000] ^= 1
            path.write_bytes(content)
        start_time = time.monotonic()
        assert all(map_parallel(lambda key: cluster.send_request(3, "GET", f"/data/{key}").body == key.encode() * REPEAT_COUNT, KEYS, 10))
        print_log(f"read {len(KEYS)} objects in {time.monotonic() - start_time:.1f} s")
        rebuilt_count, previous_count = 0, -1
        while rebuilt_count != previous_count:
            time.sleep(10)
            rebuilt_count, previous_count = sum_metric(cluster, "shardwalk_heal_rebuilt_payloads_total"), rebuilt_count
            print_log(f"{rebuilt_count=}, /-/ready of node0:", cluster.send_request(0, "GET", "/-/ready").status)
        assert cluster.wait_until_ready() and cluster.run_command("status", "--check")[0] == 0
        found_count = sum_metric(cluster, "shardwalk_object_damaged_shards_total")
        print_log(f"healthy: {found_count=} {rebuilt_count=}")
        cluster.kill_nodes(1, signal_number=15)
        cluster.empty_drive(1, 0)
        cluster.start_nodes(1)
        cluster.wait_until_ready(None, 20)
        statuses = cluster.count_get_statuses(3, KEYS, REPEAT_COUNT)
        print_log("GETs after node1 got a new drive:", statuses)
        # Shards that no read has found are the known limit L12.
        return int(len(KEYS) - statuses.get(200, 0) > max(len(damaged_paths) - found_count, 0))


exit_with_result(run_test)
