"""`disk retire NODE` must retire the disks of a dead node that has two disks in each set.

--control retires one path after the other.
"""

import signal
import time

from harness.mounted_cluster import Cluster, run_scenario


def check_retirement(is_control):
    with Cluster(node_count=4, disk_count=8, set_size=8, parity=2) as cluster:
        cluster.start_nodes(*cluster.nodes)
        cluster.wait_until_ready()
        cluster.stop_nodes(3, signal_number=signal.SIGKILL)
        time.sleep(5)
        # The paths in the cluster file are relative, so node 0 resolves those of every node to its own.
        selectors = [{"disk": str(path)} for path in cluster.get_disks(0)]
        if is_control:
            queries = [{"node": cluster.get_name(3), **selector} for selector in selectors]
            responses = [cluster.send_request(0, "POST", "/-/admin/disk/retire", query) for query in queries]
            return any(response.status != 200 or b'"error"' in response.body for response in responses)
        exit_status, output = cluster.run_command("disk", "retire", cluster.get_name(3))
        print(output.splitlines()[-1])
        return exit_status != 0 and "the set changed during the retirement" in output


run_scenario(check_retirement)
