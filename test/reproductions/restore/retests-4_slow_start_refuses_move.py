"""One start of the set with hash 0 records two cluster restarts if its nodes stall, and restore then refuses a documented move.

All nodes stop, the second group's disks are moved, and the first group starts once while its processes are paused at random.
A gateway's saved table shows the recorded restarts. Starts are repeated until one records two. --control pauses nothing.
"""

import gzip
import json
import random
import shutil
import signal
import time

from harness.installed_cluster import map_parallel
from harness.operated_cluster import IS_CONTROL, OperatedCluster, run_reproduction

TABLE_GROUP, MOVED_GROUP, GATEWAY = [0, 1, 2, 3], [4, 5, 6, 7], 8
KEYS = [f"key{number:02}" for number in range(40)]
MAX_START_COUNT = 8


def get_restart_number(cluster: OperatedCluster) -> int:
    path = next(cluster.get_path(GATEWAY).rglob("placement-*.json.gz"))
    return json.loads(gzip.decompress(path.read_bytes()))["cold_starts"][-1]["number"]


def pause_at_random(cluster: OperatedCluster, index: int) -> None:
    deadline = time.monotonic() + 6
    while not IS_CONTROL and time.monotonic() < deadline:
        time.sleep(random.uniform(0.002, 0.03))
        cluster.processes[index].send_signal(signal.SIGSTOP)
        time.sleep(random.uniform(0, 0.4))
        cluster.processes[index].send_signal(signal.SIGCONT)


def check_move() -> tuple[bool, str]:
    with OperatedCluster(8, 1, 4, 1, 1) as cluster:
        cluster.start_service()
        cluster.put_objects(0, "data", KEYS)
        for start_count in range(1, MAX_START_COUNT + 1):
            time.sleep(1)
            cluster.stop_nodes(*cluster.nodes)
            previous_number = get_restart_number(cluster)
            cluster.start_nodes(*TABLE_GROUP, GATEWAY)
            map_parallel(lambda index: pause_at_random(cluster, index), TABLE_GROUP)
            cluster.wait_until_ready()
            time.sleep(1.5)
            restart_count = get_restart_number(cluster) - previous_number
            print(f"start {start_count} recorded {restart_count} restarts", flush=True)
            if restart_count > 1 or start_count == MAX_START_COUNT:
                break
            cluster.start_nodes(*MOVED_GROUP)
            cluster.wait_until_ready()
        for index in MOVED_GROUP:
            disk = cluster.get_disks(index)[0]
            shutil.copytree(disk.rename(disk.with_name("former")), disk)
        cluster.start_nodes(*MOVED_GROUP)
        time.sleep(3)
        exit_status, output = cluster.run_command("restore", "--confirm", "--keep-access-keys")
        print(output)
        if exit_status != 0:
            assert "copied at an earlier stop" in output
            print("with --assume-one-stop:", *cluster.run_command("restore", "--confirm", "--keep-access-keys", "--assume-one-stop"))
        return exit_status != 0, f"one start recorded {restart_count} restarts, and restore exited with {exit_status}"


run_reproduction(check_move)
