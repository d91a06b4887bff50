"""The P + 2 candidate owners of one listing block drop all packets, while every 12+4 set keeps its quorum.

A rack's loss hits all candidates of a few blocks by chance. To be deterministic, the script reads those of one block from the
"ranges" call of the block API. With --control, another node of the same set fails instead of the last candidate.
With --refuse the nodes refuse connections instead.
"""

import concurrent.futures
import re
import sys
import time

from harness.failover_cluster import DROP_RULE, IS_CONTROL, REJECT_RULE, FailoverCluster, run_main
from harness.mounted_cluster import wait_until

NODE_COUNT, SET_SIZE, PARITY, KEY_COUNT, PAGE_SIZE = 32, 16, 4, 600, 100
STALL_SECONDS, TOOL_STALL_SECONDS = 4.5, 30


def compute_crc32c(data):
    crc = 0xFFFFFFFF
    for byte in data:
        crc ^= byte
        for _ in range(8):
            crc = crc >> 1 ^ 0x82F63B78 * (crc & 1)
    return crc ^ 0xFFFFFFFF


def call_block_api(cluster, index, bucket, operation, value=b""):
    frame = value and b"SWB1" + value + compute_crc32c(b"SWB1" + value).to_bytes(4, "little")
    return cluster.send_request(index, "POST" if value else "GET", f"/{bucket}", {"shardwalk-blocks": "1", "operation": operation}, body=frame)


def find_owners(cluster, bucket):
    """Return the candidate owners of the only block of bucket, or None if they exceed the parity of a set."""
    grant = call_block_api(cluster, 0, bucket, "grant").body[4:-4]
    request, owners = b"\x83\xa5grant" + grant + b"\xa5start\xa0\xa3end\xa1\xff", []
    try:
        # "ranges" names two candidates, and suspect ones last. A "block" call makes a node suspect those that are down.
        while len(owners) < PARITY + 2:
            gateway, found = next(index for index in cluster.nodes if index not in owners), []

            def read_next_owners():
                cluster.send_request(gateway, "POST", "/-/admin/cache/drop")  # noqa: B023
                call_block_api(cluster, gateway, bucket, "block", request)  # noqa: B023
                reply = call_block_api(cluster, gateway, bucket, "ranges", request).body[4:-4]  # noqa: B023
                found[:] = reply[-2:] if reply[-6:-2] == b"\x92\xa1\xff\x92" else owners  # noqa: B023
                return not set(found) & set(owners)  # noqa: B023

            assert wait_until(read_next_owners, 20), (owners, found)
            owners += found
            if any(sum(owner // SET_SIZE == group for owner in owners) > PARITY for group in range(NODE_COUNT // SET_SIZE)):
                return None
            if len(owners) < PARITY + 2:
                cluster.set_input_rules(found, REJECT_RULE)
        return owners
    finally:
        cluster.set_input_rules(owners, "")
        cluster.wait_until_ready()


def drop_caches(cluster):
    for index in cluster.nodes:
        response = cluster.send_request(index, "POST", "/-/admin/cache/drop")
        assert response.status < 300, response[:2]


def list_pages(cluster, index, bucket):
    """Return the keys of a pass, and the latency of each page."""
    keys, latencies, query = [], [], {"max-keys": str(PAGE_SIZE)}
    while True:
        start_time = time.monotonic()
        page, query["continuation-token"] = cluster.list_page(index, bucket, query)
        keys, latencies = keys + page, [*latencies, round(time.monotonic() - start_time, 1)]
        if not query["continuation-token"]:
            return keys, latencies


def main():
    with FailoverCluster(node_count=NODE_COUNT, disk_count=1, set_size=SET_SIZE, parity=PARITY, drive_size="300m") as cluster:
        cluster.start_all_nodes()
        for attempt in range(8):
            cluster.create_bucket(bucket := f"results{attempt}")
            if owners := find_owners(cluster, bucket):
                break
        assert owners, "the candidates of every bucket exceed the parity of a set"
        keys = [f"key{index:04}" for index in range(KEY_COUNT)]
        cluster.put_objects(0, bucket, keys)
        if IS_CONTROL:
            owners[-1] = next(index for index in cluster.nodes if index not in owners and index // SET_SIZE == owners[-1] // SET_SIZE)
        drop_caches(cluster)
        cluster.start_proxy()
        cluster.set_input_rules(owners, REJECT_RULE if "--refuse" in sys.argv else DROP_RULE)
        print(f"failed nodes: {sorted(owners)}; set 0 has the nodes 0 to 15")
        live_node = next(index for index in cluster.nodes if index not in owners)
        cluster.put_objects(live_node, bucket, keys[:50])

        location = f"s3://{bucket}"
        commands = [("ls", location, "-o", cluster.directory / "manifest"), ("du", location), ("sync", location, cluster.directory / "backup", "--dry-run")]
        with concurrent.futures.ThreadPoolExecutor(8) as executor:
            tools = [executor.submit(cluster.run_tool, *command, timeout_seconds=100) for command in commands]
            passes = {route: executor.submit(list_pages, cluster, route, bucket) for route in ("proxy", live_node)}
        failures = []
        for route, listing in passes.items():
            listed_keys, latencies = listing.result()
            assert listed_keys == keys
            print(f"seconds for each page through {'the proxy' if route == 'proxy' else 'a node'}: {latencies}")
            if route == "proxy" and (stall_count := sum(latency >= STALL_SECONDS for latency in latencies)) > 1:
                failures.append(f"{stall_count} of {len(latencies)} proxied pages stalled")
        for command, tool in zip(commands, tools):
            status, seconds, _, errors = tool.result()
            print(f"{command[0]}: exit status {status} after {seconds:.0f} s: {errors.strip()[-200:]}")
            if status != 0 or seconds >= TOOL_STALL_SECONDS:
                failures.append(f"{command[0]} exited with {status} after {seconds:.0f} s")
        for message in sorted(set(re.findall(r'"msg":"(a listing[^"]*)".*"error":"([^"]{0,60})', (cluster.directory / "proxy.log").read_text()))):
            print("proxy log:", *message)
    return (1, f"BUG: within parity, {', '.join(failures)}") if failures else (0, "the promise held: every listing failed over")


run_main(main)
