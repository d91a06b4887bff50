"""Two drives are destroyed while a fifth node is being added. `recover --delete-lost` must delete the lost objects.

--control adds four nodes, so that no planned set mixes old and new disks.
"""

import os
import time

from harness.mounted_cluster import Cluster, run_scenario


def check_recovery(is_control):
    flags = ["--maintenance-move-bytes-per-second=1MiB"]
    with Cluster(node_count=4, disk_count=1, set_size=4, parity=1, server_flags=flags) as cluster:
        cluster.start_nodes(*cluster.nodes)
        cluster.wait_until_ready()
        cluster.create_bucket("data")
        for number in range(200):
            assert cluster.send_request(0, "PUT", f"/data/{number}", body=os.urandom(600_000)).status == 200
        cluster.append_nodes(4 if is_control else 1, 1)
        cluster.check_command("cluster", "add")
        time.sleep(0.3)
        cluster.check_command("cluster", "pause")
        for index in (0, 1):
            cluster.replace_drive(cluster.get_disks(index)[0])
        time.sleep(10)
        report = cluster.check_command("recover", "--set", 0, "--confirm", "--delete-lost")
        print(report[-900:])
        print(f"{report.count('may be intact')} objects are kept as possibly intact, with every node and drive online")
        return "may be intact" in report


run_scenario(check_recovery)
