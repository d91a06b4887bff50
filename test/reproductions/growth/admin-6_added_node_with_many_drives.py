"""A machine with 24 drives is added to a cluster of set size 4.

--control gives it 12 drives.
"""

import re

from harness.mounted_cluster import Cluster, run_scenario, wait_until


def run_growth(is_control):
    with Cluster(node_count=4, disk_count=1, set_size=4, parity=1) as cluster:
        cluster.start_nodes(*cluster.nodes)
        cluster.wait_until_ready()
        (index,) = cluster.append_nodes(node_count=1, disk_count=12 if is_control else 24, waits_until_ready=False)
        process = cluster.processes[index]
        assert wait_until(lambda: process.poll() is not None or cluster.send_request(index, "GET", "/-/ready").status == 200, 60)
        if process.poll() is not None:
            panics = re.findall(r"panic: .*", (cluster.directory / f"{index}.log").read_text())
            assert panics
            print(panics[0])
            return True
        status, output = cluster.run_command("cluster", "add", "--dry-run")
        print(output)
        assert status == 0 or "cannot use a drive" in output
        return status != 0


run_scenario(run_growth)
