"""Downloads through the proxy are aborted if they start fast and then continue at 8 KiB/s. --control reads from a node."""

import contextlib
import socket
import time

from harness.isolated_cluster import IS_CONTROL, Cluster, map_parallel, run_main
from harness.proxies import PROXY_ENDPOINT, start_proxy

OBJECT_BYTES, FAST_BYTES, SLOW_SECONDS = 100 << 20, 40 << 20, 130
BYTES_PER_SECOND = [8192] * 8


def main():
    with Cluster("--tls") as cluster:
        start_proxy(cluster)
        cluster.put_objects("data", [])
        assert cluster.send_request(cluster.endpoints[0], "PUT", "/data/large", body=bytes(OBJECT_BYTES)).status == 200
        endpoint = cluster.endpoints[0] if IS_CONTROL else PROXY_ENDPOINT

        def count_received_bytes(rate):
            with contextlib.closing(cluster.open_connection(endpoint)) as connection:
                connection.connect()
                # With a fixed buffer, the client's TCP accepts data every few seconds.
                connection.sock.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 128 << 10)
                target, headers = cluster.sign_request(endpoint, "GET", "/data/large")
                connection.request("GET", target, headers=headers)
                response = connection.getresponse()
                assert response.status == 200
                byte_count = len(response.read(FAST_BYTES))
                with contextlib.suppress(OSError):
                    for _ in range(SLOW_SECONDS):
                        byte_count += len(response.read(rate))
                        time.sleep(1)
                    while data := response.read(1 << 20):
                        byte_count += len(data)
                return byte_count

        byte_counts = map_parallel(count_received_bytes, BYTES_PER_SECOND)
        aborted_rates = [rate for rate, count in zip(BYTES_PER_SECOND, byte_counts) if count < OBJECT_BYTES]
        print(f"{len(aborted_rates)} of {len(byte_counts)} downloads were aborted, at the rates {aborted_rates}")
        return bool(aborted_rates)


run_main(main)
