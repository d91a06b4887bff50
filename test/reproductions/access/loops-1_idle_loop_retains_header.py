"""P77: an idle page loop retains the parsed header of its first request, which no limit counts.

--control sends the large header with the fourth page, which net/http still serves.
"""

import itertools
import pathlib
import re
import string

from harness.isolated_cluster import IS_CONTROL, Cluster, run_main
from harness.proxies import PROXY_ENDPOINT, start_proxy

CONNECTION_COUNT, HEADER_LINE_COUNT, MEMORY_MIB = 450, 5000, 128


def main():
    names = ("".join(letters) for letters in itertools.product(string.ascii_lowercase, repeat=3))
    extra_lines = "".join(f"{name}:\r\n" for name in itertools.islice(names, HEADER_LINE_COUNT))
    with Cluster() as cluster:
        cluster.put_objects("data", ["a", "b"])
        proxy, connections = start_proxy(cluster, f"--memory={MEMORY_MIB}MiB"), []
        query = {"list-type": "2", "start-after": "a"}
        for _ in range(CONNECTION_COUNT):
            connection = cluster.open_connection(PROXY_ENDPOINT)
            for _ in range(3 if IS_CONTROL else 4):
                assert cluster.send_request(PROXY_ENDPOINT, "GET", "/data", query, connection=connection).status == 200
            target, headers = cluster.sign_request(PROXY_ENDPOINT, "GET", "/data", query)
            lines = "".join(f"{name}: {value}\r\n" for name, value in headers.items())
            connection.sock.sendall(f"GET {target} HTTP/1.1\r\n{lines}{extra_lines}\r\n".encode())
            assert connection.sock.recv(65536).startswith(b"HTTP/1.1 200")
            connections.append(connection)
        peak_mib = int(re.search(r"VmHWM:\s+(\d+)", pathlib.Path(f"/proc/{proxy.pid}/status").read_text())[1]) // 1024
        print(f"peak RSS is {peak_mib} MiB with --memory={MEMORY_MIB}MiB and {len(connections)} idle connections")
        return peak_mib > MEMORY_MIB


run_main(main)
