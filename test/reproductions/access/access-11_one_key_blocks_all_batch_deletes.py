"""One access key with a few slow request documents makes a node refuse the DeleteObjects of every other key.

Its slow CompleteMultipartUpload bodies hold the memory of large documents, and its DeleteObjects wait for that memory.
--control omits those DeleteObjects.
"""

import collections
import contextlib
import threading
import time

from harness.access_requests import encode_request_header, open_socket, read_response, require_status, run_reproduction
from harness.isolated_cluster import IS_CONTROL, Cluster
from harness.proxies import run_key_command

DOCUMENT_BYTES, PIECE_BYTES, SLOW_REQUEST_COUNT, WAITING_REQUEST_COUNT = 8 << 20, 32 << 10, 3, 3
BATCH_DOCUMENT = b"<Delete>" + b"".join(b"<Object><Key>object-%d</Key></Object>" % index for index in range(20)) + b"</Delete>"


def main():
    with Cluster("--runtime-memory-limit-bytes=1536MiB") as cluster:
        node, is_stopped = cluster.endpoints[0], threading.Event()
        for bucket in ("results", "scratch"):
            require_status(cluster.send_request(node, "PUT", f"/{bucket}"))
        victim_key = run_key_command(cluster, "add", "--read-write", "results")
        slow_key = run_key_command(cluster, "add", "--read-write", "scratch")

        def begin_request(path, query, extra_headers):
            headers = {"content-length": str(DOCUMENT_BYTES), **extra_headers}
            target, headers = cluster.sign_request(node, "POST", path, query, headers, slow_key)
            connection = open_socket(node)
            connection.sendall(encode_request_header("POST", target, headers))
            return connection

        def send_slow_completion():
            with contextlib.suppress(OSError), begin_request("/scratch/object", {"uploadId": "0" * 32}, {}) as connection:
                while not is_stopped.wait(0.4):
                    connection.sendall(b" " * PIECE_BYTES)

        def send_waiting_batches():
            while not is_stopped.is_set():
                with contextlib.suppress(OSError), begin_request("/scratch", {"delete": ""}, {"expect": "100-continue"}) as connection:
                    connection.settimeout(4)
                    read_response(connection)

        def delete_batch():
            return cluster.send_request(node, "POST", "/results", {"delete": ""}, body=BATCH_DOCUMENT, key=victim_key).status

        assert delete_batch() == 200
        for function in [send_slow_completion] * SLOW_REQUEST_COUNT + ([] if IS_CONTROL else [send_waiting_batches] * WAITING_REQUEST_COUNT):
            threading.Thread(target=function, daemon=True).start()
            time.sleep(1)
        statuses = collections.Counter(delete_batch() for _ in range(8))
        is_stopped.set()
        time.sleep(6)
        assert delete_batch() == 200, "DeleteObjects fails without the slow key too"
        return statuses[200] < statuses.total(), f"statuses of another key's DeleteObjects of 20 keys: {dict(statuses)}"


run_reproduction(main)
