"""Three machines are added to four full ones. The plan must be refused with an alternative, or make room for new objects.

--control adds them before the drives are full, and then writes the same objects.
"""

import os

from harness.mounted_cluster import Cluster, run_scenario

OBJECT_SIZE, CONTROL_OBJECT_COUNT = 3_000_000, 90


def check_growth(is_control):
    with Cluster(node_count=4, disk_count=1, set_size=4, parity=1, drive_size="200m") as cluster:
        cluster.start_nodes(*cluster.nodes)
        cluster.wait_until_ready()
        cluster.create_bucket("data")
        body, object_count = os.urandom(OBJECT_SIZE), 0
        while not is_control or object_count < CONTROL_OBJECT_COUNT:
            status = cluster.send_request(0, "PUT", f"/data/earlier{object_count}", body=body).status
            assert status in (200, 507), status
            if status == 507:
                break
            object_count += 1
        print(f"{object_count=}")
        cluster.append_nodes(int(os.environ.get("ADDED_NODE_COUNT", "3")), 1)
        exit_status, output = cluster.run_command("cluster", "add")
        print(f"cluster add: {exit_status=}\n{output}")
        if exit_status != 0:
            return False
        print(cluster.check_command("cluster", "wait"))
        print("cluster balance:", *cluster.run_command("cluster", "balance", "--dry-run"))
        statuses = [cluster.send_request(0, "PUT", f"/data/later{number}", body=body).status for number in range(60)]
        print("60 further PUTs:", {status: statuses.count(status) for status in set(statuses)})
        return 507 in statuses


run_scenario(check_growth)
