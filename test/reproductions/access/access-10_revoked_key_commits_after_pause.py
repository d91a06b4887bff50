"""Writes of a revoked key that were in progress on a paused node commit, and get 200, long after the revocation.

--control resumes the node before the revocation.
"""

import os
import signal
import threading
import time

from harness.access_requests import require_status, run_reproduction
from harness.isolated_cluster import IS_CONTROL, Cluster
from harness.proxies import run_key_command

CLIENT_COUNT, ROUND_COUNT = 32, 3
# The documented limit is 5 s.
WAIT_SECONDS = 15


def count_late_writes(cluster, round_index):
    """Return the number of PUTs whose object was absent WAIT_SECONDS after the revocation, and that succeeded afterwards."""
    job_key = run_key_command(cluster, "add", "--read-write", "results")
    gateway, healthy_node = cluster.info["nodes"][1], cluster.endpoints[0]
    pending_paths, statuses, is_stopped = {}, {}, threading.Event()

    def write_objects(client_index):
        connection, sequence = cluster.open_connection(gateway["endpoint"]), 0
        while not is_stopped.is_set():
            sequence += 1
            pending_paths[client_index] = path = f"/results/{round_index}-{client_index}-{sequence}"
            statuses[path] = cluster.send_request(gateway["endpoint"], "PUT", path, body=b"content", key=job_key, connection=connection).status

    threads = [threading.Thread(target=write_objects, args=(index,), daemon=True) for index in range(CLIENT_COUNT)]
    for thread in threads:
        thread.start()
    time.sleep(1)
    os.kill(gateway["pid"], signal.SIGSTOP)
    try:
        time.sleep(0.5)
        is_stopped.set()
        if IS_CONTROL:
            os.kill(gateway["pid"], signal.SIGCONT)
        require_status(cluster.send_request(healthy_node, "POST", "/-/admin/keys/revoke", {"id": job_key[0]}))
        time.sleep(WAIT_SECONDS)
        require_status(cluster.send_request(healthy_node, "GET", "/results", key=job_key), 403)
        absent_paths = [path for path in pending_paths.values() if cluster.send_request(healthy_node, "HEAD", path).status == 404]
    finally:
        os.kill(gateway["pid"], signal.SIGCONT)
    for thread in threads:
        thread.join(70)
    return sum(statuses[path] == 200 and cluster.send_request(healthy_node, "GET", path).status == 200 for path in absent_paths)


def main():
    with Cluster() as cluster:
        require_status(cluster.send_request(cluster.endpoints[0], "PUT", "/results"))
        late_counts = [count_late_writes(cluster, round_index) for round_index in range(ROUND_COUNT)]
        return any(late_counts), f"PUTs of {CLIENT_COUNT} that succeeded over {WAIT_SECONDS} s after their key's revocation, by round: {late_counts}"


run_reproduction(main)
