"""After a lost SYN-ACK, a node refuses a proxied PUT as overtaken, although no other write of its key began after it.

Each key was written once, 3 s earlier. For 0.3 s the node's SYN-ACKs are dropped. --control drops none.
"""

import collections
import subprocess
import threading
import time

from harness.isolated_cluster import BINARY, IS_CONTROL, Cluster, map_parallel, run_main, wait_until
from harness.proxies import PROXY_ENDPOINT

KEY_COUNT, ROUND_COUNT = 16, 5


def main():
    with Cluster() as cluster:
        outcomes = collections.Counter()
        for round_index in range(ROUND_COUNT):
            keys = [f"{round_index}/{index}" for index in range(KEY_COUNT)]
            proxy = cluster.start_process([BINARY, "proxy", "--endpoints", cluster.endpoints[0]], "proxy", env=cluster.get_environment())
            wait_until(lambda: cluster.send_request(PROXY_ENDPOINT, "GET", "/").status == 200)
            cluster.put_objects("results", keys)
            time.sleep(3)

            def put_object(key):
                response = cluster.send_request(PROXY_ENDPOINT, "PUT", f"/results/{key}", body=b"new")
                return response.status, response.body.decode().partition("<Message>")[2][:70]

            subprocess.run(["nft", "add table inet loss; add chain inet loss input { type filter hook input priority 0; }"], check=True)
            if not IS_CONTROL:
                subprocess.run(["nft", "add rule inet loss input tcp sport 9000 tcp flags syn drop"], check=True)
            timer = threading.Timer(0.3, subprocess.run, [["nft", "delete table inet loss"]])
            timer.start()
            outcomes.update(map_parallel(put_object, keys, KEY_COUNT))
            timer.join()
            proxy.terminate()
            proxy.wait()
        print(dict(outcomes))
        return any("newer write" in message for _, message in outcomes)


run_main(main)
