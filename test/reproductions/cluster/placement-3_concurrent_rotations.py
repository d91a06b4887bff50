"""Two "key rotate" commands for one key run at the same time, for up to 300 rounds. One of their secrets must work.

--control runs them one after the other.
"""

import json
import time

from harness.mounted_cluster import Cluster, map_parallel, run_scenario


def run_rotations(is_control):
    with Cluster(node_count=4, disk_count=1, set_size=4, parity=1) as cluster:
        cluster.start_nodes(*cluster.nodes)
        cluster.wait_until_ready()
        cluster.create_bucket("data")
        key_id = json.loads(cluster.check_command("key", "add", "--read-write", "data", "--json"))["access_key"]
        for round_number in range(300):
            results = map_parallel(lambda _: cluster.run_command("key", "rotate", key_id, "--json"), range(2), 1 if is_control else 2)
            if '"disabled"' in cluster.check_command("key", "list", "--json"):
                time.sleep(6)
                secrets = [json.loads(output)["secret_key"] for status, output in results if status == 0]
                statuses = [cluster.send_request(0, "GET", "/data", key=(key_id, secret)).status for secret in secrets]
                print(
                    f"round {round_number}: the key is disabled; exit statuses {[status for status, _ in results]}; its secrets get {statuses}"
                )
                return 200 not in statuses
        return False


run_scenario(run_rotations)
