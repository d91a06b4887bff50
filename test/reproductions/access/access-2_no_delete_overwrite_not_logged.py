"""A --no-delete key overwrites an object that was created during its upload, and no log has a line for it.

--control creates the object before the upload begins.
"""

import json
import time

from harness.access_requests import encode_request_header, open_socket, read_node_logs, read_response, require_status, run_reproduction
from harness.isolated_cluster import IS_CONTROL, Cluster
from harness.proxies import PROXY_ENDPOINT, run_key_command, start_proxy

BODY = b"u" * (1 << 20)


def overwrite_object(cluster, endpoint, path, uploader_key):
    def create_object():
        require_status(cluster.send_request(cluster.endpoints[1], "PUT", path, body=b"original"))
        assert cluster.send_request(cluster.endpoints[2], "GET", path).body == b"original"

    if IS_CONTROL:
        create_object()
    target, headers = cluster.sign_request(endpoint, "PUT", path, headers={"content-length": str(len(BODY))}, key=uploader_key)
    with open_socket(endpoint) as connection:
        connection.sendall(encode_request_header("PUT", target, headers) + BODY[: len(BODY) // 2])
        time.sleep(1)
        if not IS_CONTROL:
            create_object()
        time.sleep(1)
        connection.sendall(BODY[len(BODY) // 2 :])
        read_response(connection)
    return cluster.send_request(cluster.endpoints[2], "GET", path).body == BODY


def main():
    with Cluster() as cluster:
        start_proxy(cluster)
        require_status(cluster.send_request(cluster.endpoints[0], "PUT", "/results"))
        uploader_key = run_key_command(cluster, "add", "--read-write", "results", "--no-delete")
        endpoints = [cluster.endpoints[0], PROXY_ENDPOINT] * 2
        overwritten_keys = {
            f"object-{index}"
            for index, endpoint in enumerate(endpoints)
            if overwrite_object(cluster, endpoint, f"/results/object-{index}", uploader_key)
        }
        assert overwritten_keys, "no upload replaced its object"
        time.sleep(1)
        lines = [json.loads(line) for line in read_node_logs(cluster).splitlines()]
        unlogged_keys = overwritten_keys - {line.get("key") for line in lines if line.get("access_key_id") == uploader_key[0]}
        return bool(unlogged_keys), f"{len(unlogged_keys)} of {len(overwritten_keys)} overwrites by the --no-delete key have no log line"


run_reproduction(main)
