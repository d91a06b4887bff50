"""A machine is exchanged at 57% use. The old one dies during the copy, and the operator repeats "cluster remove" to give it up.

--control lets it die before the first "cluster remove".
"""

import os
import shutil
import signal

from harness.mounted_cluster import Cluster, run_scenario, wait_until


def run_removal(is_control):
    flags = ["--maintenance-move-bytes-per-second=20MiB"]
    with Cluster(node_count=4, disk_count=1, set_size=4, parity=1, server_flags=flags, drive_size="400m") as cluster:
        cluster.start_nodes(*cluster.nodes)
        cluster.wait_until_ready()
        cluster.create_bucket("data")
        body = os.urandom(3 << 20)
        for number in range(230):
            assert cluster.send_request(0, "PUT", f"/data/key{number}", body=body).status == 200
        (target,) = cluster.append_nodes(node_count=1, disk_count=1)
        cluster.check_command("cluster", "add")
        if is_control:
            cluster.check_command("cluster", "pause")
        else:
            cluster.check_command("cluster", "remove", cluster.get_name(0))
            assert wait_until(lambda: shutil.disk_usage(cluster.get_disks(target)[0]).used > 180 << 20, 60)
        cluster.stop_nodes(0, signal_number=signal.SIGKILL)
        status, output = cluster.run_command("cluster", "remove", cluster.get_name(0))
        print(output)
        assert status == 0 or "has room for" in output
        return status != 0


run_scenario(run_removal)
