"""An acknowledged object is lost with one disk of a 3+1 set, after two interrupted copies onto itself. --control makes one copy."""

import concurrent.futures
import http.client
import os
import signal
import time

from harness.installed_cluster import Cluster, run_scenario, wait_until
from harness.tcp_relays import Network, wait_for_prepare

GATEWAY, DELAY_SECONDS = 4, 0.1


def select_path(cluster, network, executor):
    """Return a key whose reads ask disks 0 to 2, which holds for one key in four. A read that asked disk 3 would repair it."""

    def measure_read(path):
        start = time.monotonic()
        assert cluster.send_request(GATEWAY, "HEAD", path).status == 404
        return time.monotonic() - start, path

    network.set_delay([0, 1, 2], [GATEWAY], DELAY_SECONDS)
    network.set_delay([3], [GATEWAY], DELAY_SECONDS + 0.04)
    measure_read("/data/warm-up")
    return min(measure_read(f"/data/key{number}") for number in range(24))[1]


def wait_for_promise(cluster, path):
    """Return once disk 0 has journaled the key again. After a copy's prepare that is its promise, which may follow a wait of 2 s."""

    def count_entries():
        return cluster.read_journal(0)[1].count(path.removeprefix("/data/").encode())

    initial_count, deadline = count_entries(), time.monotonic() + 10
    while count_entries() == initial_count:
        assert time.monotonic() < deadline, "disk 0 has no promise"
        time.sleep(0.002)
    time.sleep(0.5 * DELAY_SECONDS)


def run_copies(is_control):
    with (
        Cluster(node_count=4, disk_count=1, set_size=4, parity=1, gateway_count=1) as cluster,
        concurrent.futures.ThreadPoolExecutor(8) as executor,
    ):
        network = Network(cluster)
        cluster.start_service()
        time.sleep(3)
        path, body = select_path(cluster, network, executor), os.urandom(100_000)

        # Node 3 is cut off from the other storage nodes between the prepare and the commit of a PUT. The gateway reaches all.
        network.set_delay([1, 2, 3], [0], DELAY_SECONDS)
        put = executor.submit(cluster.send_request, 0, "PUT", path, headers={"x-amz-meta-marker": "first-put"}, body=body)
        wait_for_prepare(cluster, "first-put")
        network.hold_traffic([0, 1, 2], [3])
        assert put.result().status == 200
        network.hold_traffic([3], [0, 1, 2])
        network.set_delay([1, 2, 3], [0], 0)

        # A client abandons an overwrite, so that a copy needs a promise.
        network.set_delay([3], [GATEWAY], DELAY_SECONDS)
        connection = http.client.HTTPConnection(cluster.get_name(GATEWAY), cluster.port)
        target, headers = cluster.sign_request(GATEWAY, "PUT", path, headers={"x-amz-meta-marker": "abandoned-put"})
        connection.request("PUT", target, os.urandom(100_000), headers)
        wait_for_prepare(cluster, "abandoned-put")
        connection.close()

        # The gateway is killed between the promise and the commit of a copy, and again during the client's retry.
        for attempt in range(1 if is_control else 2):
            headers = {"x-amz-copy-source": path, "x-amz-metadata-directive": "REPLACE", "x-amz-meta-marker": f"copy-{attempt}"}
            copy = executor.submit(cluster.send_request, GATEWAY, "PUT", path, headers=headers)
            wait_for_prepare(cluster, f"copy-{attempt}")
            if attempt == 0:
                wait_for_promise(cluster, path)
            else:
                time.sleep(1.7 * DELAY_SECONDS)  # The retry does not wait, and its repeated promise stores nothing.
            cluster.stop_nodes(GATEWAY, signal_number=signal.SIGKILL)
            assert copy.result().status == 0
            cluster.start_nodes(GATEWAY)
            assert wait_until(lambda: cluster.send_request(GATEWAY, "GET", "/-/available").status == 200, 20)
            time.sleep(1)

        # One drive is replaced, and the partition ends.
        cluster.stop_nodes(1, signal_number=signal.SIGKILL)
        cluster.empty_directory(cluster.get_disks(1)[0])
        network.delay_seconds.clear()
        network.reset_connections(3)
        network.release_traffic()
        cluster.start_nodes(1)
        cluster.wait_until_ready()
        time.sleep(10)
        responses = [cluster.send_request(index, "GET", path) for index in cluster.nodes]
        print("GET on each node:", [response.status for response in responses], responses[0].body[:300] * (responses[0].status != 200))
        print(cluster.run_command("status")[1])
        return any(response.body != body for response in responses)


run_scenario(run_copies)
