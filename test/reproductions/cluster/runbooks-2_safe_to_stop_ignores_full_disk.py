"""One drive of a 3+1 set is full, and PUTs succeed. The operator stops another node if `status --safe-to-stop` approves.

PUTs must still succeed. --control does not fill the drive.
"""

import collections
import os

from harness.mounted_cluster import Cluster, run_scenario, wait_until

REMAINING_BYTES = 40 << 20


def count_put_statuses(cluster, prefix):
    responses = [cluster.send_request(2, "PUT", f"/data/{prefix}{number}", body=b"x" * 1000) for number in range(20)]
    return collections.Counter(response.status for response in responses)


def check_approved_stop(is_control):
    with Cluster(node_count=4, disk_count=1, set_size=4, parity=1) as cluster:
        cluster.start_nodes(*cluster.nodes)
        cluster.wait_until_ready()
        cluster.create_bucket("data")
        if not is_control:
            drive = cluster.get_disks(0)[0]
            usage = os.statvfs(drive)
            with (drive / "filler").open("wb") as filler:
                os.posix_fallocate(filler.fileno(), 0, usage.f_bavail * usage.f_frsize - REMAINING_BYTES)
            assert wait_until(lambda: "full: refuses new objects" in cluster.run_command("status")[1], 20)
        assert count_put_statuses(cluster, "before") == {200: 20}
        exit_status, output = cluster.run_command("status", "--safe-to-stop", cluster.get_name(1), "--wait", "20s")
        print(f"exit status of --safe-to-stop: {exit_status}\n{output}")
        if exit_status != 0:
            assert not is_control
            return False
        cluster.stop_nodes(1)
        statuses = count_put_statuses(cluster, "after")
        print("statuses of PUTs after the approved stop:", dict(statuses))
        return statuses != {200: 20}


run_scenario(check_approved_stop)
