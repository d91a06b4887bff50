"""A former machine takes the node from a successor that is frozen under load, together with a gateway. Both resume with queued requests.

One other node of the set has missed the last writes. No read may be older than a write that was acknowledged before it began,
also after that, with each node of the set stopped in turn.
"""

import collections
import itertools
import random
import signal
import threading
import time

from harness.mounted_cluster import map_parallel, run_scenario, wait_until
from harness.paused_successor import FORMER_NODE, GATEWAY, NEW_NODE, STORAGE_NODES, open_renamed_cluster, pause_nodes, start_former_machine

KEYS, PAUSED_NODES = [f"key{number}" for number in range(12)], [NEW_NODE, GATEWAY]


def create_body(key, version):
    return f"{version:08}".encode() * (40000 if key.endswith(("0", "5")) else 10)


class Workload:
    """Each key has one writer. After a write with an unknown outcome, it takes a new key."""

    def __init__(self, cluster):
        self.cluster, self.versions, self.violations, self.counts = cluster, {}, [], collections.Counter()
        self.current_keys, self.is_stopping = list(KEYS), False

    def write_versions(self, slot, nodes):
        for version in itertools.count(1):
            if self.is_stopping:
                return
            key, index = self.current_keys[slot], random.choice(nodes)
            status = self.cluster.send_request(index, "PUT", f"/data/{key}", body=create_body(key, version), timeout_seconds=90).status
            self.counts["PUT", index, status] += 1
            if status == 200:
                self.versions[key] = version
            if status != 200 or version % 50 == 0:
                self.current_keys[slot] = f"{version}-{KEYS[slot]}"
            time.sleep(0.05)

    def check_read(self, index, key):
        """Return whether the node has answered."""
        min_version = self.versions.get(key)
        response = self.cluster.send_request(index, "GET", f"/data/{key}", timeout_seconds=90)
        self.counts["GET", index, response.status] += 1
        if response.status == 200:
            version = int(response.body[:8])
            if version < (min_version or 0) or response.body != create_body(key, version):
                self.violations.append((index, key, min_version, version))
        elif response.status == 404 and min_version:
            self.violations.append((index, key, min_version, None))
        return response.status in (200, 404)

    def read_keys(self, index):
        while not self.is_stopping:
            self.check_read(index, random.choice(self.current_keys))
            time.sleep(0.02)


def start_thread(function, *arguments):
    thread = threading.Thread(target=function, args=arguments, daemon=True)
    thread.start()
    return thread


def check_history(_):
    with open_renamed_cluster() as cluster:
        workload = Workload(cluster)
        members = [disk["node"] for disk in cluster.get_table(0)["sets"][0]["disks"]]
        assert FORMER_NODE in members, members
        lagging_node, *running_nodes = [index for index in members if index != FORMER_NODE]
        threads = [
            start_thread(workload.write_versions, slot, PAUSED_NODES if slot % 3 == 0 else running_nodes) for slot in range(len(KEYS))
        ]
        threads += [start_thread(workload.read_keys, index) for index in [*STORAGE_NODES, *PAUSED_NODES]]
        time.sleep(2)
        # The successor's disk is in the quorum of these writes.
        cluster.processes[lagging_node].send_signal(signal.SIGSTOP)
        time.sleep(1)
        with pause_nodes(cluster, PAUSED_NODES):
            cluster.processes[lagging_node].send_signal(signal.SIGCONT)
            assert start_former_machine(cluster), "the former machine has not taken the node"
            old_keys = list(workload.versions)
            cluster.processes[lagging_node].send_signal(signal.SIGSTOP)
            time.sleep(3)
            queued_keys = {*workload.current_keys, *old_keys[-12:], *list(workload.versions)[-12:]}
            threads += [start_thread(workload.check_read, index, key) for index in PAUSED_NODES for key in queued_keys]
            time.sleep(0.5)
        cluster.processes[lagging_node].send_signal(signal.SIGCONT)
        time.sleep(8)
        workload.is_stopping = True
        for thread in threads:
            thread.join()
        print("exit status of the newer machine:", cluster.processes[NEW_NODE].poll())
        cluster.stop_nodes(NEW_NODE)

        for stopped_node in members:
            cluster.check_command("status", "--check", "--wait", "90s")
            cluster.stop_nodes(stopped_node)
            has_answers = map_parallel(lambda key: wait_until(lambda: workload.check_read(GATEWAY, key), 20), list(workload.versions))
            workload.violations += [("unreadable", stopped_node)] * has_answers.count(False)
            cluster.start_nodes(stopped_node)
            cluster.wait_until_ready()
        print(sorted(workload.counts.items()), f"{len(workload.versions)} keys", workload.violations[:10], sep="\n")
        return bool(workload.violations)


run_scenario(check_history)
