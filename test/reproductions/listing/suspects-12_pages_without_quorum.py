"""Two of four nodes (3+1) are killed during a pass. A page that is requested after a GET has got 503 must fail too.
--control asks for the same page with X-Shardwalk-List-Mode: walk."""

import signal
import time

from harness.installed_cluster import Cluster, run_scenario


def run_outage(is_control):
    with Cluster(node_count=4, disk_count=1, set_size=4, parity=1) as cluster:
        cluster.start_service()
        keys = [f"k{number:05}" for number in range(5000)]
        cluster.put_objects(0, "data", keys)
        cluster.start_proxy()
        query = {"list-type": "2"}
        for _ in range(3):
            _, query["continuation-token"] = cluster.list_page(0, "data", query)
        for index in (0, "proxy", 0, "proxy"):
            cluster.list_page(index, "data", query)
        cluster.stop_nodes(2, 3, signal_number=signal.SIGKILL)
        kill_time = time.monotonic()
        assert cluster.send_request(0, "GET", "/data/k00000").status == 503
        success_times = {0: [], "proxy": []}
        while (start := time.monotonic() - kill_time) < 5:
            for index, times in success_times.items():
                response = cluster.send_request(index, "GET", "/data", query, {"x-shardwalk-list-mode": "walk"} if is_control else {})
                if response.status == 200:
                    assert response.body.count(b"<Key>") == 1000
                    times.append(round(start, 2))
            time.sleep(0.02)
        print({index: f"{len(times)} pages with 200, the last {times[-1:]} s after the kill" for index, times in success_times.items()})
        return any(success_times.values())


run_scenario(run_outage)
