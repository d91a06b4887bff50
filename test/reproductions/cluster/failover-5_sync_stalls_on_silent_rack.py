"""sync uploads small files while 4 adjacent endpoints of 16, one node of each 3+1 set, drop all packets.

It measures the rate after a time for discovering them. With --control the nodes refuse connections instead.
"""

import subprocess
import time

from harness.failover_cluster import DROP_RULE, IS_CONTROL, REJECT_RULE, FailoverCluster, run_main
from harness.mounted_cluster import wait_until

NODE_COUNT, RACK_COUNT, FILE_COUNT, FILE_BYTES, FILES_PER_SECOND = 16, 4, 50_000, 1000, 500
DISCOVERY_SECONDS, MEASURED_SECONDS = 20, 45


def main():
    with FailoverCluster(node_count=NODE_COUNT, disk_count=1, set_size=4, parity=1, drive_size="400m") as cluster:
        cluster.start_all_nodes()
        cluster.create_bucket("results")
        cluster.mount_drive(source := cluster.directory / "source")
        for index in range(FILE_COUNT):
            (source / f"file{index:06}").write_bytes(bytes(FILE_BYTES))
        racks = [cluster.nodes[rack::RACK_COUNT] for rack in range(RACK_COUNT)]
        endpoints = cluster.join_endpoints([index for rack in racks for index in rack])
        command = [cluster.binary, "sync", source, "s3://results", f"--bandwidth-limit={FILES_PER_SECOND * FILE_BYTES}", "--endpoints", endpoints]
        process = cluster.processes["sync"] = subprocess.Popen(command, env=cluster.get_environment())

        def count_objects():
            status, _, output, errors = cluster.run_tool("du", "s3://results", "--depth=0", endpoints=cluster.get_endpoint(racks[1][0]))
            assert status == 0, errors
            return int(output.split()[0].replace(",", "")) if output else 0

        assert wait_until(lambda: count_objects() > 1000, 60)
        cluster.set_input_rules(racks[0], REJECT_RULE if IS_CONTROL else DROP_RULE)
        time.sleep(DISCOVERY_SECONDS)
        first_count = count_objects()
        time.sleep(MEASURED_SECONDS)
        rate = (count_objects() - first_count) / MEASURED_SECONDS
        status = process.poll()
    summary = f"{rate:.0f} files a second, limit {FILES_PER_SECOND}, from {DISCOVERY_SECONDS} s after the fault on"
    if status is not None:
        return 1 if status else 2, f"sync exited with {status}: {summary}"
    return (1, f"BUG: {summary}") if rate < FILES_PER_SECOND / 2 else (0, f"the promise held: {summary}")


run_main(main)
