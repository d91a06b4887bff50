"""One of four nodes sends its responses at 400 kbit/s. "shardwalk ls" must use the others instead of waiting for it.

--control leaves the link of that node alone.
"""

import os
import subprocess
import time

from harness.isolated_cluster import IS_CONTROL, Cluster, run_main

KEY_COUNT, RUN_COUNT, MAX_SECONDS = 6000, 30, 3


def limit_first_node():
    for command in (
        "ip link set lo mtu 1500",
        "tc qdisc add dev lo root handle 1: htb",
        "tc class add dev lo parent 1: classid 1:2 htb rate 400kbit quantum 1500",
        "tc qdisc add dev lo parent 1:2 bfifo limit 30000",
        "tc filter add dev lo parent 1: protocol ip u32 match ip sport 9000 0xffff flowid 1:2",
    ):
        subprocess.run(command.split(), check=True)


def main():
    with Cluster() as cluster:
        cluster.put_objects("data", [os.urandom(40).hex() for _ in range(KEY_COUNT)])
        if not IS_CONTROL:
            limit_first_node()
        durations = []
        while len(durations) < RUN_COUNT and max(durations, default=0) <= MAX_SECONDS:
            start = time.monotonic()
            result = cluster.run_command("ls", "s3://data", "--endpoints", ",".join(cluster.endpoints))
            assert result.returncode == 0 and result.stdout.count("\n") == KEY_COUNT, result.stderr
            durations.append(round(time.monotonic() - start, 1))
        print("seconds for each ls:", durations)
        return max(durations) > MAX_SECONDS


run_main(main)
