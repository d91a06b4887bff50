"""During a handoff one old machine dies and two new drives are replaced. `recover --without` must restore service.

--control leaves the old machine running.
"""

import os
import signal
import time

from harness.mounted_cluster import Cluster, run_scenario, wait_until

DEAD_NODE = 3


def check_recovery(is_control):
    flags = ["--maintenance-scrub-bytes-per-second=100KiB"]  # The rate makes the handoff last for a minute.
    with Cluster(node_count=4, disk_count=1, set_size=4, parity=1, server_flags=flags) as cluster:
        cluster.start_nodes(*cluster.nodes)
        cluster.wait_until_ready()
        cluster.create_bucket("data")
        for number in range(60):
            assert cluster.send_request(0, "PUT", f"/data/{number}", body=os.urandom(600_000)).status == 200
        new_nodes = cluster.append_nodes(4, 1)
        change = {"add": cluster.join_names(new_nodes), "remove": cluster.join_names(range(4)), "confirm": "true"}
        assert cluster.send_request(new_nodes[0], "POST", "/-/admin/cluster/change", change).status == 200
        assert wait_until(lambda: cluster.get_table(0).get("handoffs"), 60)
        time.sleep(3)

        command = ["recover", "--set", cluster.get_table(0)["sets"][0]["id"], "--confirm"]
        if not is_control:
            cluster.stop_nodes(DEAD_NODE, signal_number=signal.SIGKILL)
            command += ["--without", cluster.get_name(DEAD_NODE)]
        for index in new_nodes[2:]:
            cluster.replace_drive(cluster.get_disks(index)[0])
        time.sleep(60)
        print(cluster.run_command("status")[1])
        exit_status, output = cluster.run_command(*command)
        print("recover:", exit_status, output[-600:])
        return exit_status != 0


run_scenario(check_recovery)
