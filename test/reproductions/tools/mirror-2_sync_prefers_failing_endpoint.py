"""A request of `sync` that fails must move to another endpoint. One of three endpoints is cut off from the other nodes.

The control has the same partition, and leaves that node out of --endpoints."""

import concurrent.futures
import os
import signal
import subprocess
import time

from harness.sync_runs import BUG, HELD, IS_CONTROL, Cluster, run_main, run_tool, send_checked, wait_until

OBJECT_COUNT, OBJECT_BYTES, NODE_COUNT, GROUP_ID = 128, 1 << 20, 4, 4242


def get_status(cluster, path, node_index):
    try:
        return cluster.send_request("GET", path, node_index=node_index).status
    except OSError:
        return None


def isolate_node(cluster, index):
    """Restart the node under its own group id, and drop its RPC traffic in both directions. Clients still reach it."""
    node = cluster.description["nodes"][index]
    cluster.signal_nodes(signal.SIGKILL, index)
    time.sleep(1)
    node["pid"] = subprocess.Popen(node["command"], group=GROUP_ID, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL).pid
    wait_until(lambda: get_status(cluster, "/-/ready", index) == 200, 60)
    first_port = cluster.port + NODE_COUNT
    rules = f"""add table ip cut; add chain ip cut output {{ type filter hook output priority 0; }}
        add rule ip cut output meta skgid {GROUP_ID} tcp dport {first_port}-{first_port + NODE_COUNT - 1} drop
        add rule ip cut output tcp dport {first_port + index} drop"""
    subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)


def main():
    with Cluster() as cluster:
        send_checked(cluster, "PUT", "/results")
        content = os.urandom(OBJECT_BYTES)
        with concurrent.futures.ThreadPoolExecutor(4) as executor:
            list(executor.map(lambda index: send_checked(cluster, "PUT", f"/results/reads-{index:03d}", body=content), range(OBJECT_COUNT)))
        isolate_node(cluster, 2)
        for _ in range(3):
            start_time = time.monotonic()
            print("isolated node:", get_status(cluster, "/results/reads-000", 2), f"in {time.monotonic() - start_time:.3f} s", flush=True)
        assert all(get_status(cluster, "/results/reads-000", index) == 200 for index in (0, 1))
        endpoints = ",".join(f"http://127.0.0.1:{cluster.port + index}" for index in range(2 if IS_CONTROL else 3))
        backup = cluster.directory / "backup"
        result = run_tool(cluster, "sync", "s3://results", backup, "--endpoints", endpoints, "--bandwidth-limit", "2MB", "--request-timeout", "4s")
        copied_count = len(list(backup.glob("reads-*")))
    if result.returncode != 0:
        return BUG, f"BUG: exit {result.returncode} and {copied_count} of {OBJECT_COUNT} objects copied, although two endpoints served every request"
    return HELD, f"held: all {copied_count} objects were copied"


run_main(main)
