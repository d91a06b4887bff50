"""The former machine of a renamed node boots while the newer one is frozen. The newer one must keep the node. --control freezes nothing."""

import contextlib

from harness.mounted_cluster import run_scenario, wait_until
from harness.paused_successor import NEW_NODE, open_renamed_cluster, pause_nodes, start_former_machine


def check_takeover(is_control):
    with open_renamed_cluster() as cluster:
        with contextlib.nullcontext() if is_control else pause_nodes(cluster, [NEW_NODE]):
            is_displaced = start_former_machine(cluster)
        wait_until(lambda: cluster.processes[NEW_NODE].poll() is not None, 10)
        print(f"{is_displaced=}, exit status of the newer machine: {cluster.processes[NEW_NODE].poll()}")
        return is_displaced


run_scenario(check_takeover)
