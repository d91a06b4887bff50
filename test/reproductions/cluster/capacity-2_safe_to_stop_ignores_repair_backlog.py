"""One drive of a 5+2 set is full. Another has been replaced by one of equal size, and is healing. PUTs succeed.

The operator stops a third node if `status --safe-to-stop` approves. PUTs must still succeed.
--control leaves out the replacement.
"""

import os
import time

from harness.full_drives import put_objects, start_and_fill
from harness.mounted_cluster import Cluster, map_parallel, run_scenario, wait_until


def fill_drive(drive, remaining_bytes):
    usage = os.statvfs(drive)
    with (drive / "filler").open("wb") as filler:
        os.posix_fallocate(filler.fileno(), 0, usage.f_bavail * usage.f_frsize - remaining_bytes)


def check_approved_stop(is_control):
    flags = ["--maintenance-rebuild-bytes-per-second=2MiB"]
    with Cluster(
        node_count=7,
        disk_count=1,
        set_size=7,
        parity=2,
        drive_size="200m",
        server_flags=flags,
    ) as cluster:
        start_and_fill(cluster, 0)
        body = os.urandom(200_000)
        statuses = map_parallel(
            lambda number: cluster.send_request(0, "PUT", f"/data/{number}", body=body).status,
            range(2900),
            4,
        )
        assert set(statuses) == {200}
        fill_drive(cluster.get_disks(6)[0], 40 << 20)
        assert wait_until(lambda: "full: refuses new objects" in cluster.run_command("status")[1], 20)
        if not is_control:
            cluster.stop_nodes(5)
            cluster.replace_drive(cluster.get_disks(5)[0])
            cluster.start_nodes(5)
            cluster.check_command("status", "--rejoined", cluster.get_name(5), "--wait", "30s")
            time.sleep(3)
        assert put_objects(cluster, 10) == {200: 10}
        exit_status, output = cluster.run_command("status", "--safe-to-stop", cluster.get_name(1), "--wait", "5s")
        print(f"exit status of --safe-to-stop: {exit_status}\n{output}")
        if exit_status != 0:
            assert not is_control
            return False
        cluster.stop_nodes(1)
        statuses = put_objects(cluster, 10)
        print(
            "statuses of PUTs after the approved stop:",
            dict(statuses),
            cluster.send_request(0, "PUT", "/data/small", body=b"x")[:2],
        )
        return statuses != {200: 10}


run_scenario(check_approved_stop)
