"""A drive that was unmounted during a start of the whole cluster is mounted under load. No transfer may fail.

--control leaves the drive unmounted.
"""

import collections
import os
import subprocess
import threading
import time

from harness.mounted_cluster import Cluster, map_parallel, run_scenario, wait_until

BODY = os.urandom(8 << 20)


def check_transfers(is_control):
    with Cluster(node_count=4, disk_count=2, set_size=4, parity=1, gateway_count=1, drive_size="900m") as cluster:
        cluster.start_nodes(*cluster.nodes)
        cluster.wait_until_ready()
        cluster.create_bucket("data")
        drive, saved_mount = cluster.get_disks(1)[1], cluster.directory / "saved-mount"
        saved_mount.mkdir()
        subprocess.run(["mount", "--bind", drive, saved_mount], check=True)

        def generate_chunks():
            for offset in range(0, len(BODY), 1 << 17):
                time.sleep(0.06)
                yield BODY[offset : offset + (1 << 17)]

        def put_object(number):
            time.sleep(number * 0.02)
            headers = {"content-length": str(len(BODY))}
            return cluster.send_request(number % 5, "PUT", f"/data/{number}", headers=headers, body=generate_chunks()).status

        statuses = collections.Counter()
        for _ in range(4):
            cluster.stop_nodes(*cluster.nodes)
            if drive.is_mount():
                subprocess.run(["umount", drive], check=True)
            cluster.start_nodes(*cluster.nodes)
            assert wait_until(lambda: all(cluster.send_request(index, "PUT", "/data/probe").status == 200 for index in cluster.nodes), 30)
            time.sleep(2)
            if not is_control:
                threading.Timer(1, subprocess.run, [["mount", "--bind", saved_mount, drive]]).start()
            statuses.update(map_parallel(put_object, range(30), 30))
            print("PUTs so far:", dict(statuses))
        return set(statuses) != {200}


run_scenario(check_transfers)
