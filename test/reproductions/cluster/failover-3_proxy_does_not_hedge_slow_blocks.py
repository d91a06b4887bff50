"""A proxy whose blocks take 2 s, as from saturated nodes, neither hedges them nor notices silent nodes.

A TCP relay before each node holds each "block" call for BLOCK_SECONDS. One lister reads 50 pages a second, which the readahead
covers. Then 4 of 16 relays drop all packets. With --control they refuse connections instead.
"""

import asyncio
import contextlib
import json
import re
import subprocess
import threading
import time

from harness.failover_cluster import IS_CONTROL, FailoverCluster, run_main
from harness.mounted_cluster import wait_until

NODE_COUNT, KEY_COUNT, RELAY_PORT = 16, 130_000, 20000
BLOCK_SECONDS, PAGE_INTERVAL_SECONDS, WARM_UP_SECONDS, FAULT_SECONDS = 2, 0.02, 16, 30
# A check of an endpoint takes 2 s, and the block then takes BLOCK_SECONDS on another node. The readahead hides about 2 s of that.
STALL_SECONDS = 4.5


async def copy_stream(reader, writer):
    with contextlib.suppress(OSError), contextlib.closing(writer):
        while data := await reader.read(1 << 16):
            if data.startswith(b"POST /bench?operation=block&"):
                await asyncio.sleep(BLOCK_SECONDS)
            writer.write(data)
            await writer.drain()


async def run_relays(cluster):
    async def relay_connection(client_reader, client_writer):
        index = client_writer.get_extra_info("sockname")[1] - RELAY_PORT
        with contextlib.suppress(OSError), contextlib.closing(client_writer):
            node_reader, node_writer = await asyncio.open_connection(cluster.get_name(index), cluster.port)
            await asyncio.gather(copy_stream(client_reader, node_writer), copy_stream(node_reader, client_writer))

    servers = [await asyncio.start_server(relay_connection, "10.9.0.254", RELAY_PORT + index) for index in cluster.nodes]
    await servers[0].serve_forever()


def fail_relays(indexes):
    ports = ", ".join(str(RELAY_PORT + index) for index in indexes)
    rule = f"tcp dport {{ {ports} }} {'reject with tcp reset' if IS_CONTROL else 'drop'}"
    script = f"table ip faults {{\nchain input {{\ntype filter hook input priority 0\n{rule}\n}}\n}}\n"
    subprocess.run(["nft", "-f", "-"], input=script, text=True, check=True)


def list_pages(cluster, query, seconds):
    """Continue the pass of query, and return the latency of each page."""
    latencies, deadline = [], time.monotonic() + seconds
    while (start_time := time.monotonic()) < deadline:
        response = cluster.send_request("proxy", "GET", "/bench", query)
        assert response.status == 200, response[:2]
        latencies.append(time.monotonic() - start_time)
        query.pop("continuation-token", None)
        if token := re.search(rb"<NextContinuationToken>([^<]*)", response.body):
            query["continuation-token"] = token[1].decode()
        time.sleep(max(0, PAGE_INTERVAL_SECONDS - latencies[-1]))
    return latencies


def main():
    with FailoverCluster(node_count=NODE_COUNT, disk_count=1, set_size=4, parity=1, drive_size="600m") as cluster:
        cluster.start_all_nodes()
        status, _, _, errors = cluster.run_tool("bench", "load", f"--objects={KEY_COUNT}", "--long-keys", "--tiny", "--concurrency=128")
        assert status == 0, errors[-500:]
        threading.Thread(target=asyncio.run, args=(run_relays(cluster),), daemon=True).start()
        endpoints = ",".join(f"http://10.9.0.254:{RELAY_PORT + index}" for index in cluster.nodes)
        arguments = ["proxy", "--endpoints", endpoints, "--memory=128MiB", f"--listen={cluster.get_name('proxy')}:{cluster.port}"]
        cluster.start_process("proxy", arguments, cluster.get_environment())
        assert wait_until(lambda: cluster.send_request("proxy", "GET", "/-/available").status == 200, 20)

        query = {"list-type": "2", "max-keys": "100"}
        before = list_pages(cluster, query, WARM_UP_SECONDS)
        fail_relays(cluster.nodes[::4])
        fault_time = time.time()
        during = list_pages(cluster, query, FAULT_SECONDS)
        log_text = (cluster.directory / "proxy.log").read_text()
        for entry in map(json.loads, log_text.splitlines()[1:]):
            seconds = (int(entry["time"][14:16]) * 60 + float(entry["time"][17:-1]) - fault_time % 3600 + 60) % 3600 - 60
            print(f"{seconds:5.1f} s: {entry['msg']} {entry.get('endpoint', '')} {entry.get('error', '')[-40:]}")
    stalls = [round(latency, 1) for latency in during if latency >= STALL_SECONDS]
    timeout_count = len(re.findall("forwarded after an error.*context deadline exceeded", log_text))
    summary = f"{timeout_count} block timeouts reached the lister, {len(during)} pages in {FAULT_SECONDS} s, slowest {max(during):.1f} s (before the fault {max(before):.1f} s), stalls {stalls}"
    if max(before) >= STALL_SECONDS:
        return 2, f"inconclusive: {summary}"
    return (1, f"BUG: {summary}") if stalls or timeout_count else (0, f"the promise held: {summary}")


run_main(main)
