"""All new drives of a set are emptied during a handoff. `recover` must keep the objects, which all old drives still have.

--control leaves one of the four new drives.
"""

import collections
import os
import time

from harness.mounted_cluster import Cluster, run_scenario, wait_until

BODIES = {f"key{index:03}": os.urandom(600_000) for index in range(40)}
OLD_NODES = range(4)


def count_old_shard_files(cluster):
    return [sum(path.is_file() for path in (cluster.get_disks(index)[0] / "shardwalk-shards").rglob("*")) for index in OLD_NODES]


def check_recovery(is_control):
    # The rate makes the verification last 40 s. At the default, that of a drive with 10 TB lasts for a day.
    flags = ["--maintenance-scrub-bytes-per-second=100KiB"]
    with Cluster(node_count=4, disk_count=1, set_size=4, parity=1, server_flags=flags) as cluster:
        cluster.start_nodes(*cluster.nodes)
        cluster.wait_until_ready()
        cluster.create_bucket("data")
        for key, body in BODIES.items():
            assert cluster.send_request(0, "PUT", f"/data/{key}", body=body).status == 200
        new_nodes = cluster.append_nodes(4, 1)
        change = {
            "add": cluster.join_names(new_nodes),
            "remove": cluster.join_names(OLD_NODES),
            "confirm": "true",
        }
        assert cluster.send_request(new_nodes[0], "POST", "/-/admin/cluster/change", change).status == 200
        assert wait_until(lambda: cluster.get_table(0).get("handoffs"), 60)
        time.sleep(3)

        for index in new_nodes[int(is_control) :]:
            cluster.replace_drive(cluster.get_disks(index)[0])
        time.sleep(10)
        table = cluster.get_table(0)
        assert table.get("handoffs")
        print(f"shard files on the old drives: {count_old_shard_files(cluster)}")
        print(cluster.check_command("recover", "--set", table["sets"][0]["id"], "--confirm"))
        cluster.check_command("cluster", "wait", timeout_seconds=180)
        responses = {key: cluster.send_request(0, "GET", f"/data/{key}") for key in BODIES}
        statuses = collections.Counter(response.status for response in responses.values())
        print(f"GET: {dict(statuses)}; shard files on the old drives: {count_old_shard_files(cluster)}")
        return any(response.body != BODIES[key] for key, response in responses.items())


run_scenario(check_recovery)
