"""Two nodes of a set restart while the set with hash 0 has no quorum. A set that commits no write must not be called healthy.

--control omits the restarts.
"""

import json
import time

from harness.mounted_cluster import Cluster, map_parallel, run_scenario


def check_set_health(is_control):
    with Cluster(node_count=8, disk_count=1, set_size=4, parity=1) as cluster:
        cluster.start_nodes(*cluster.nodes)
        cluster.wait_until_ready()
        cluster.create_bucket("data")

        def count_acknowledged_puts():
            return map_parallel(
                lambda number: cluster.send_request(7, "PUT", f"/data/{number}", body=b"content").status, range(24), 24
            ).count(200)

        assert count_acknowledged_puts() == 24
        cluster.stop_nodes(0, 1)
        assert count_acknowledged_puts() > 0
        for index in [] if is_control else [4, 5]:
            cluster.stop_nodes(index)
            cluster.start_nodes(index)
            time.sleep(5)
        acknowledged_count = count_acknowledged_puts()
        print(f"{acknowledged_count=}", *cluster.run_command("status"))
        sets = json.loads(cluster.send_request(7, "GET", "/-/admin/status").body)["sets"]
        return acknowledged_count == 0 and any(item["health"] == "healthy" for item in sets)


run_scenario(check_set_health)
