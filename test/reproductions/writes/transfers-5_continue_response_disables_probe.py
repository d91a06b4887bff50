"""A PUT with "Expect: 100-continue" that timed out after 1.8 s, sent directly to a node, replaces a later acknowledged PUT.

The link to the node is down for the first 1.2 s, so the client sends its body after 1 s without a 100 Continue, as curl and boto3 do.
Its FIN or reset is lost. The node is cut off from its peers for about 2 s. --control omits the Expect header, with the same timing and faults.
"""

import subprocess
import threading
import time

from harness.isolated_cluster import IS_CONTROL, Cluster, map_parallel, run_main

CLIENT_COUNT, ROUND_COUNT, CONTINUE_TIMEOUT_SECONDS, OUTAGE_SECONDS, TIMEOUT_SECONDS = 8, 3, 1, 1.2, 1.8


def add_drop_rules(table_name, *conditions):
    rules = "".join(f"; add rule inet {table_name} input {condition} drop" for condition in conditions)
    subprocess.run(
        ["nft", f"add table inet {table_name}; add chain inet {table_name} input {{ type filter hook input priority 0; }}{rules}"],
        check=True,
    )


def delete_rules(table_name):
    subprocess.run(["nft", f"delete table inet {table_name}"], check=True)


def find_peer_ports(node_pid):
    """Return the local ports of the node's connections, except those of S3."""
    lines = subprocess.check_output(["ss", "-tnpH", "state", "established"], text=True).splitlines()
    return ",".join({line.split()[2].rpartition(":")[2] for line in lines if f"pid={node_pid}," in line} - {"9000"})


def run_round(cluster, endpoint, round_index):
    """Return the number of keys that lost their later write."""
    connections = {f"/results/{round_index}/{index}": cluster.open_connection(endpoint) for index in range(CLIENT_COUNT)}
    map_parallel(
        lambda path: cluster.send_request(endpoint, "PUT", f"{path}.other", body=b"other", connection=connections[path]), connections
    )
    port, node_pid = endpoint.rpartition(":")[2], cluster.info["nodes"][0]["pid"]

    def write_twice(path):
        connection, start_time = connections[path], time.monotonic()
        target, headers = cluster.sign_request(endpoint, "PUT", path)
        connection.request("PUT", target, None, {**headers, "Content-Length": "3", **({} if IS_CONTROL else {"Expect": "100-continue"})})
        time.sleep(CONTINUE_TIMEOUT_SECONDS)
        connection.send(b"old")
        time.sleep(start_time + TIMEOUT_SECONDS - time.monotonic())
        connection.close()
        assert cluster.send_request(cluster.endpoints[1], "PUT", path, body=b"new").status == 200

    add_drop_rules("close", f"tcp dport {port} tcp flags & (fin | rst) != 0")
    add_drop_rules("peers", f"tcp sport {{ {find_peer_ports(node_pid)} }}")
    add_drop_rules("outage", f"tcp dport {port}")
    threading.Timer(OUTAGE_SECONDS, delete_rules, ["outage"]).start()
    map_parallel(write_twice, connections)
    delete_rules("peers")
    time.sleep(6)
    delete_rules("close")
    responses = [cluster.send_request(cluster.endpoints[2], "GET", path) for path in connections]
    assert {response.status for response in responses} == {200}
    return sum(response.body != b"new" for response in responses)


def main():
    with Cluster() as cluster:
        cluster.put_objects("results", [])
        time.sleep(3)
        lost_count = sum(run_round(cluster, cluster.endpoints[0], round_index) for round_index in range(ROUND_COUNT))
        print(f"{lost_count} of {CLIENT_COUNT * ROUND_COUNT} abandoned PUTs replaced the later write")
        return lost_count > 0


run_main(main)
