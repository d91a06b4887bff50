"""A cluster grows while one drive is too full to finish healing, and a client downloads objects.

`cluster wait` must return soon after the moved keys are deleted. --control uses a replacement drive that is large enough.
--no-downloads leaves out the client.
"""

import os
import sys
import threading
import time

from harness.full_drives import start_and_fill
from harness.mounted_cluster import Cluster, run_scenario, wait_until

WAIT_TIMEOUT_SECONDS = int(os.environ.get("WAIT_TIMEOUT_SECONDS", "110"))


def download_objects(cluster, keys, is_stopped):
    while not is_stopped.is_set():
        for key in keys:
            cluster.send_request(0, "GET", f"/data/{key}")
            if is_stopped.wait(0.2):
                return


def check_wait(is_control):
    with Cluster(node_count=4, disk_count=1, set_size=4, parity=1, drive_size="200m") as cluster:
        start_and_fill(cluster, 150)
        keys = cluster.list_keys(0, "data")
        cluster.stop_nodes(1)
        cluster.drive_size = "200m" if is_control else "100m"
        cluster.replace_drive(cluster.get_disks(1)[0])
        cluster.drive_size = "200m"
        cluster.start_nodes(1)
        assert is_control or wait_until(lambda: "full: refuses new objects" in cluster.run_command("status")[1], 30)
        time.sleep(3)
        print(cluster.run_command("status")[1])
        cluster.append_nodes(4, 1)
        is_stopped = threading.Event()
        if "--no-downloads" not in sys.argv:
            threading.Thread(target=download_objects, args=(cluster, keys, is_stopped), daemon=True).start()
        print(cluster.check_command("cluster", "add"))
        start_time = time.monotonic()
        exit_status, output = cluster.run_command("cluster", "wait", timeout_seconds=WAIT_TIMEOUT_SECONDS)
        is_stopped.set()
        print(f"cluster wait: {exit_status=} after {time.monotonic() - start_time:.0f} s\n{output[-400:]}")
        print(cluster.run_command("status")[1])
        assert exit_status in (0, None)
        return exit_status is None


run_scenario(check_wait)
