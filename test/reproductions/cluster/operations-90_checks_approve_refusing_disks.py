"""A node restarts while the set with hash 0 has no quorum, so its disk of another set refuses commits. No check may count on that disk.

--control keeps that quorum.
"""

import time

from harness.mounted_cluster import Cluster, run_scenario


def check_restarted_node(is_control):
    with Cluster(node_count=4, disk_count=1, set_size=4, parity=1) as cluster:
        cluster.start_nodes(*cluster.nodes)
        cluster.wait_until_ready()
        cluster.create_bucket("data")
        cluster.append_nodes(4, 1)
        cluster.check_command("cluster", "add")
        cluster.check_command("cluster", "wait")
        if not is_control:
            cluster.stop_nodes(0, 1)
        cluster.stop_nodes(4)
        cluster.start_nodes(4)
        time.sleep(10)
        readiness = cluster.send_request(4, "GET", "/-/ready")
        print("readiness of the restarted node:", readiness[:2])
        checks = [("--rejoined", cluster.get_name(4)), ("--safe-to-stop", cluster.get_name(5))]
        results = [cluster.run_command("status", *check) for check in checks]
        for check, (exit_status, output) in zip(checks, results, strict=True):
            print(*check, f"{exit_status=}\n{output}")
        assert not is_control or all(exit_status == 0 for exit_status, _ in results)
        return readiness.status != 200 and any(exit_status == 0 for exit_status, _ in results)


run_scenario(check_restarted_node)
