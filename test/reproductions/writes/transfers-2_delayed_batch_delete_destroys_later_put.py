"""A DeleteObjects that timed out after 1.8 s, sent directly to a node, deletes an object that was written after that timeout.

The link to the node is down for the first 1.2 s of the request, and the client's FIN or reset is lost. The first key of
each batch was written after the connection was opened, so that key uses up the request's only probe.
--control: no key of the batch was written since then, with the same packet loss. --keep-close: the close is not lost.
"""

import subprocess
import sys
import threading
import time

from harness.isolated_cluster import IS_CONTROL, Cluster, map_parallel, run_main

CLIENT_COUNT, KEY_COUNT, ROUND_COUNT, OUTAGE_SECONDS, TIMEOUT_SECONDS = 8, 1000, 3, 1.2, 1.8
CHAIN = "add table inet {0}; add chain inet {0} input {{ type filter hook input priority 0; }}; add rule inet {0} input tcp dport 9000 "


def run_round(cluster, round_index):
    """Return the number of batches that timed out, and the number of later PUTs that they deleted."""
    batches = [[f"{round_index}/{client}/{index:04}" for index in range(KEY_COUNT)] for client in range(CLIENT_COUNT)]
    connections = [cluster.open_connection(cluster.endpoints[0]) for _ in batches]
    for connection, keys in zip(connections, batches):
        connection.connect()
        if not IS_CONTROL:
            assert cluster.send_request(cluster.endpoints[1], "PUT", f"/results/{keys[0]}", body=b"old").status == 200

    def delete_and_write(client):
        connection, keys = connections[client], batches[client]
        body = "<Delete><Quiet>true</Quiet>" + "".join(f"<Object><Key>{key}</Key></Object>" for key in keys) + "</Delete>"
        target, headers = cluster.sign_request(cluster.endpoints[0], "POST", "/results", {"delete": ""})
        deadline, response = time.monotonic() + TIMEOUT_SECONDS, b""
        connection.request("POST", target, body, headers)
        try:  # The timeout covers the whole request, as that of a Go context or of "curl --max-time" does.
            while b"</DeleteResult>" not in response:
                connection.sock.settimeout(max(deadline - time.monotonic(), 0.001))
                response += connection.sock.recv(65536)
        except TimeoutError:
            pass
        connection.close()
        assert cluster.send_request(cluster.endpoints[1], "PUT", f"/results/{keys[-1]}", body=b"new").status == 200
        return b"</DeleteResult>" not in response

    subprocess.run(
        ["nft", CHAIN.format("close") + ("accept" if "--keep-close" in sys.argv else "tcp flags & (fin | rst) != 0 drop")], check=True
    )
    subprocess.run(["nft", CHAIN.format("outage") + "drop"], check=True)
    threading.Timer(OUTAGE_SECONDS, subprocess.run, [["nft", "delete table inet outage"]]).start()
    timeout_count = sum(map_parallel(delete_and_write, range(CLIENT_COUNT)))
    time.sleep(5)
    subprocess.run(["nft", "delete table inet close"], check=True)
    statuses = [cluster.send_request(cluster.endpoints[2], "GET", f"/results/{keys[-1]}").status for keys in batches]
    assert set(statuses) <= {200, 404}, statuses
    return timeout_count, statuses.count(404)


def main():
    with Cluster() as cluster:
        cluster.put_objects("results", [])
        time.sleep(3)
        outcomes = [run_round(cluster, round_index) for round_index in range(ROUND_COUNT)]
        timeout_count, lost_count = map(sum, zip(*outcomes))
        print(f"{timeout_count} of {CLIENT_COUNT * ROUND_COUNT} batches timed out, and {lost_count} deleted the later PUT")
        assert timeout_count > 0
        return lost_count > 0


run_main(main)
