"""Two old drives fail during the copy of a move. `recover` must not call objects lost whose shards the move has copied.

--control fails the drives without a move. --delete-lost passes that flag, and shows that the same objects are then gone.
"""

import collections
import json
import os
import sys
import time

from harness.mounted_cluster import Cluster, run_scenario, wait_until

BODIES = {f"key{index:03}": os.urandom(100_000) for index in range(200)}


def get_progress(cluster):
    response = cluster.send_request(3, "GET", "/-/admin/cluster/progress")
    return json.loads(response.body) if response.status == 200 else {}


def check_recovery(is_control):
    with Cluster(node_count=4, disk_count=1, set_size=4, parity=1, server_flags=["--maintenance-move-bytes-per-second=300KiB"]) as cluster:
        cluster.start_nodes(*cluster.nodes)
        cluster.wait_until_ready()
        cluster.create_bucket("data")
        for key, body in BODIES.items():
            assert cluster.send_request(0, "PUT", f"/data/{key}", body=body).status == 200
        cluster.append_nodes(4, 1)
        if not is_control:
            cluster.check_command("cluster", "add")
            cluster.check_command("cluster", "remove", cluster.join_names(range(4)))
            assert wait_until(lambda: get_progress(cluster).get("copied_fraction", 0) > 0.6, 90)
            cluster.check_command("cluster", "pause")
            assert cluster.get_table(3).get("moves")

        for index in (0, 1):
            cluster.replace_drive(cluster.get_disks(index)[0])
        time.sleep(8)
        flags = ["--delete-lost"] * ("--delete-lost" in sys.argv)
        report = json.loads(cluster.check_command("recover", "--set", 0, "--confirm", "--json", *flags))
        lost_keys = [lost["name"] for lost in report["lost"] or []]
        if not is_control:
            cluster.check_command("cluster", "resume")
            assert wait_until(lambda: not cluster.get_table(3).get("moves"), 120)
        time.sleep(10)

        responses = {key: cluster.send_request(3, "GET", f"/data/{key}") for key in lost_keys}
        intact_count = sum(response.body == BODIES[key] for key, response in responses.items())
        statuses = collections.Counter(response.status for response in responses.values())
        print(f"reported as lost: {len(lost_keys)}; GET after the switch: {dict(statuses)}; intact: {intact_count}")
        return intact_count > 0 or (not is_control and statuses[404] == len(BODIES))


run_scenario(check_recovery)
