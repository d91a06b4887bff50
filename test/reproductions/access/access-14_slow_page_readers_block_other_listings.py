"""Slow readers of large pages, under several read-only keys, make a node refuse another key's one-object listing.

--control runs the same readers under one key.
"""

import collections
import contextlib
import socket
import threading
import time

from harness.access_requests import encode_request_header, require_status, run_reproduction
from harness.isolated_cluster import IS_CONTROL, Cluster, map_parallel
from harness.proxies import run_key_command

KEY_COUNT, READERS_PER_KEY, PIECE_BYTES = 6, 25, 16 << 10


def main():
    with Cluster("--runtime-memory-limit-bytes=1536MiB") as cluster:
        node, is_stopped = cluster.endpoints[0], threading.Event()
        cluster.put_objects("results", ["object"])
        require_status(cluster.send_request(node, "PUT", "/archive"))
        # A percent-encoded page of these keys has 3 MB.
        map_parallel(lambda index: require_status(cluster.send_request(node, "PUT", f"/archive/{index}" + "\u00e9" * 500, body=b"")), range(1000))
        victim_key = run_key_command(cluster, "add", "--read-only", "results")
        reader_keys = [run_key_command(cluster, "add", "--read-only", "archive") for _ in range(KEY_COUNT)]

        def read_pages_slowly(key):
            while not is_stopped.is_set():
                target, headers = cluster.sign_request(node, "GET", "/archive", {"list-type": "2", "encoding-type": "url"}, key=key)
                with contextlib.suppress(OSError), socket.socket() as connection:
                    connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, PIECE_BYTES)
                    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1400)
                    connection.connect(("127.0.0.1", int(node.rpartition(":")[2])))
                    connection.sendall(encode_request_header("GET", target, {**headers, "connection": "close"}))
                    while connection.recv(PIECE_BYTES) and not is_stopped.wait(0.2):
                        pass

        for key in [reader_keys[0]] * KEY_COUNT if IS_CONTROL else reader_keys:
            for _ in range(READERS_PER_KEY):
                threading.Thread(target=read_pages_slowly, args=(key,), daemon=True).start()
                time.sleep(0.03)
            time.sleep(1)
        statuses, durations = collections.Counter(), []
        for _ in range(8):
            start_time = time.monotonic()
            statuses[cluster.send_request(node, "GET", "/results", {"list-type": "2"}, key=victim_key).status] += 1
            durations.append(round(time.monotonic() - start_time, 1))
            time.sleep(1)
        is_stopped.set()
        return statuses[200] < statuses.total(), f"another key's listings got {dict(statuses)} after {durations} s"


run_reproduction(main)
