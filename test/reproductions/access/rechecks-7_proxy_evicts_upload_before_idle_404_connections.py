"""A proxy aborts a progressing upload to admit a client, although its other connections are idle, if those have only got 404.

All requests are signed with a valid key that the proxy was not given. The uploads send 10 KB/s.
--control sends the HEAD requests for an existing object.
"""

import concurrent.futures
import resource
import time

from harness.access_requests import encode_request_header, open_socket, read_response, require_status, run_reproduction
from harness.isolated_cluster import IS_CONTROL, Cluster
from harness.proxies import PROXY_ENDPOINT, run_key_command, start_proxy

IDLE_CONNECTION_COUNT = 800
HEAD_PATH, HEAD_STATUS = ("/results/object", 200) if IS_CONTROL else ("/results/absent", 404)
UPLOAD_SIZES, PIECE_BYTES = (30_000, 60_000, 100_000), 1000


def upload_slowly(cluster: Cluster, key: tuple[str, str], size: int) -> int:
    """Return the status, or 0 if the connection was closed."""
    target, headers = cluster.sign_request(PROXY_ENDPOINT, "PUT", f"/results/{size}", key=key)
    with open_socket(PROXY_ENDPOINT) as connection:
        try:
            connection.sendall(encode_request_header("PUT", target, {**headers, "Content-Length": size}))
            for _ in range(size // PIECE_BYTES):
                connection.sendall(b"x" * PIECE_BYTES)
                time.sleep(0.1)
        except OSError:
            return 0
        return read_response(connection).status


def main() -> tuple[bool, str]:
    hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    with Cluster() as cluster, concurrent.futures.ThreadPoolExecutor() as executor:
        start_proxy(cluster, "--memory=128MiB")
        cluster.put_objects("results", ["object"])
        key = run_key_command(cluster, "add", "--read-write", "results")
        idle_connections = []

        def add_idle_connection() -> None:
            idle_connections.append(cluster.open_connection(PROXY_ENDPOINT))
            require_status(cluster.send_request(PROXY_ENDPOINT, "HEAD", HEAD_PATH, key=key, connection=idle_connections[-1]), HEAD_STATUS)

        for _ in range(IDLE_CONNECTION_COUNT):
            add_idle_connection()
        time.sleep(2)
        uploads = [executor.submit(upload_slowly, cluster, key, size) for size in UPLOAD_SIZES]
        time.sleep(2)
        add_idle_connection()
        statuses = [upload.result() for upload in uploads]
        return set(statuses) != {200}, f"the uploads of {UPLOAD_SIZES} bytes got the statuses {statuses}, where 0 is a closed connection"


run_reproduction(main)
