#!/usr/bin/env python3
"""A steady upload of 128 KiB/s goes through node 3 of a 3+1 set, while nodes 0, 1 and 2 restart in turn.

Each is stopped for 6 s, and the next one stops only once all nodes are ready. --control restarts only node 0.
"""

import concurrent.futures
import os
import sys
import time

from harness.single_set_cluster import IS_CONTROL, open_cluster, require_condition, wait_until

BODY, CHUNK_SIZE, UPLOAD_COUNT = os.urandom(5 << 20), 32 << 10, 10


def generate_chunks():
    for offset in range(0, len(BODY), CHUNK_SIZE):
        time.sleep(0.25)
        yield BODY[offset : offset + CHUNK_SIZE]


def upload_object(cluster, index):
    time.sleep(0.7 * index)
    return cluster.send_request(3, "PUT", f"/data/{index}", generate_chunks(), headers={"content-length": str(len(BODY))}).status


with open_cluster() as cluster, concurrent.futures.ThreadPoolExecutor(UPLOAD_COUNT) as executor:
    cluster.start_service()
    uploads = [executor.submit(upload_object, cluster, index) for index in range(UPLOAD_COUNT)]
    time.sleep(16)
    for node_index in range(1 if IS_CONTROL else 3):
        cluster.stop_nodes(node_index)
        time.sleep(6)
        cluster.start_nodes(node_index)
        require_condition(wait_until(cluster.is_ready, 30), f"node {node_index} is not ready")
    statuses = [upload.result() for upload in uploads]
    print(f"{statuses=}", *[line[:600] for line in cluster.read_log(3).splitlines() if "write segment" in line][:1], sep="\n")
    sys.exit(0 if set(statuses) == {200} else 1)
