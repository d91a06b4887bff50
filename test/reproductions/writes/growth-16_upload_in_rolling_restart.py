"""One PUT of a new key, through a gateway that keeps running, must outlast the documented rolling restart.

The gateway is descheduled for 2 s, as when it encodes the bytes so far again on a busy machine. The client's data
lies unread meanwhile, so the silence of the request counts from then. The restarts lower the key's idle time below that.
--control: no restart. --move: the set moves to other nodes instead. --proxy: the upload passes a proxy.
"""

import os
import signal
import sys
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

from harness.mounted_cluster import Cluster, run_scenario, wait_until

GATEWAY, STORAGE_NODES, CHUNK = 4, [0, 1, 2, 3], os.urandom(64 << 10)
ENTRY = "proxy" if "--proxy" in sys.argv else GATEWAY


def restart_in_turn(cluster: Cluster) -> None:
    for index in STORAGE_NODES:
        cluster.check_command("status", "--safe-to-stop", cluster.get_name(index), "--wait", "1m")
        cluster.stop_nodes(index)
        cluster.start_nodes(index)
        cluster.check_command("status", "--rejoined", cluster.get_name(index), "--wait", "1m")


def move_set(cluster: Cluster) -> None:
    def list_nodes_of_sets() -> set[int]:
        return {disk["node"] for item in cluster.get_table(GATEWAY)["sets"] for disk in item["disks"]}

    time.sleep(14)  # A switch passes on at most 12 s of idle time.
    added = cluster.append_nodes(4, 1)
    cluster.check_command("cluster", "add", cluster.join_names(added))
    assert wait_until(lambda: list_nodes_of_sets() == {*added, *STORAGE_NODES}, 60)
    cluster.check_command("cluster", "remove", cluster.join_names(STORAGE_NODES))
    assert wait_until(lambda: list_nodes_of_sets() == set(added), 60)


def disturb_upload(cluster: Cluster, is_paused: threading.Event, is_control: bool) -> None:
    time.sleep(2)
    cluster.processes[GATEWAY].send_signal(signal.SIGSTOP)
    is_paused.set()
    time.sleep(2)
    is_paused.clear()
    cluster.processes[GATEWAY].send_signal(signal.SIGCONT)
    if not is_control:
        (move_set if "--move" in sys.argv else restart_in_turn)(cluster)


def check_upload(is_control: bool) -> bool:
    with Cluster(4, 1, 4, 1, gateway_count=1) as cluster, ThreadPoolExecutor(1) as executor:
        cluster.start_nodes(*cluster.nodes)
        cluster.wait_until_ready()
        cluster.create_bucket("data")
        if ENTRY == "proxy":
            cluster.start_proxy(f"http://{cluster.get_name(GATEWAY)}:{cluster.port}")
        is_paused = threading.Event()
        disturbance = executor.submit(disturb_upload, cluster, is_paused, is_control)

        def generate_body() -> Iterator[bytes]:
            while not disturbance.done():
                if not is_paused.is_set():  # During the pause, the upload fills the socket buffers.
                    time.sleep(0.05)
                yield CHUNK

        response = cluster.send_request(ENTRY, "PUT", "/data/new-key", body=generate_body(), timeout_seconds=120)
        disturbance.result()
        print("PUT", response.status, response.body.decode())
        assert response.status in (200, 503)
        return response.status == 503


run_scenario(check_upload)
