"""Three of four disks are rolled back, and their nodes keep their sync marks. The set must not serve old data.

The fourth node was paused during the later writes. --control restarts that node instead of resuming it.
Without their creation stamps, the copies are like block snapshots.
"""

import collections
import shutil
import signal
import time

from harness.mounted_cluster import Cluster, map_parallel, run_scenario

ROLLED_BACK_NODES, PAUSED_NODE = [0, 1, 2], 3
KEYS = [f"key{index}" for index in range(20)]


def write_values(cluster, value):
    for key in KEYS:
        assert cluster.send_request(0, "PUT", f"/data/{key}", body=value).status == 200


def check_rollback(is_control):
    with Cluster(node_count=4, disk_count=1, set_size=4, parity=1) as cluster:
        cluster.start_nodes(*cluster.nodes)
        cluster.wait_until_ready()
        cluster.create_bucket("data")
        write_values(cluster, b"old")
        time.sleep(1)
        cluster.processes[PAUSED_NODE].send_signal(signal.SIGSTOP)
        cluster.stop_nodes(*ROLLED_BACK_NODES)
        copies = {
            index: shutil.copytree(
                cluster.get_disks(index)[0], cluster.directory / f"copy{index}", ignore=shutil.ignore_patterns("created-*")
            )
            for index in ROLLED_BACK_NODES
        }
        cluster.start_nodes(*ROLLED_BACK_NODES)
        cluster.wait_until_ready(ROLLED_BACK_NODES)
        write_values(cluster, b"new")
        time.sleep(1)
        cluster.stop_nodes(*ROLLED_BACK_NODES)
        for index, copy in copies.items():
            cluster.replace_drive(cluster.get_disks(index)[0])
            shutil.copytree(copy, cluster.get_disks(index)[0], dirs_exist_ok=True)
        if is_control:
            cluster.stop_nodes(PAUSED_NODE, signal_number=signal.SIGKILL)
            cluster.start_nodes(PAUSED_NODE)
        else:
            cluster.processes[PAUSED_NODE].send_signal(signal.SIGCONT)
        cluster.start_nodes(*ROLLED_BACK_NODES)
        time.sleep(10)
        responses = map_parallel(lambda key: cluster.send_request(0, "GET", f"/data/{key}"), KEYS, len(KEYS))
        outcomes = collections.Counter(response.body if response.status == 200 else response.status for response in responses)
        detected_count = sum(
            "lacks writes that it had synced" in (cluster.directory / f"{index}.log").read_text() for index in ROLLED_BACK_NODES
        )
        print(
            f"GET: {dict(outcomes)}; {detected_count} nodes logged the rollback; status --check exits {cluster.run_command('status', '--check')[0]}"
        )
        return outcomes[b"old"] > 0


run_scenario(check_rollback)
