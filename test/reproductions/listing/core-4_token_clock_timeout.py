"""One wrong clock must not refuse a new token, also if the node's first sample of the set's clocks takes over 250 ms.

The gateway's clock is 20 minutes ahead. Its links stall for 0.4 s when it receives its first token.
--control omits the stall.
"""

import re
import threading
import time

from harness.installed_cluster import Cluster, run_scenario
from harness.tcp_relays import Network

GATEWAY_INDEX = 4
SERVER_FLAGS = ["--allow-fault-injection", "--s3-max-clock-skew=1h"]


def check_token(is_control):
    with Cluster(4, disk_count=1, set_size=4, parity=1, gateway_count=1, server_flags=SERVER_FLAGS) as cluster:
        network = Network(cluster)
        cluster.start_service()
        cluster.put_objects(0, "data", ["a", "b", "c"])
        cluster.inject_fault(GATEWAY_INDEX, {"clock-offset": "20m"})
        _, token = cluster.list_page(0, "data", {"max-keys": "1"})
        if not is_control:
            network.hold_traffic([GATEWAY_INDEX], cluster.storage_nodes)
            threading.Timer(0.4, network.release_traffic).start()
        start_time, refusals = time.monotonic(), []
        while (elapsed_seconds := time.monotonic() - start_time) < 6:
            query = {"list-type": "2", "continuation-token": token}
            response = cluster.send_request(GATEWAY_INDEX, "GET", "/data", query)
            assert response.status in (200, 400, 503), response
            if response.status == 400:
                refusals.append((round(elapsed_seconds, 1), re.search(rb"<Message>([^<]*)", response.body)[1]))
            time.sleep(0.1)
        print(f"refusal_count={len(refusals)}, last={refusals[-1:]}")
        return bool(refusals)


run_scenario(check_token)
