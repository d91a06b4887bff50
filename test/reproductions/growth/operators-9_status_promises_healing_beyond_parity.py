"""During a handoff, "status" describes a set that has lost more drives than its parity as healing, which it never does.

A low scrub rate keeps the handoff's verification running. --control leaves the move out.
"""

import json
import time

from harness.mounted_cluster import Cluster, run_scenario, wait_until


def get_status(cluster: Cluster) -> dict:
    return json.loads(cluster.check_command("status", "--json"))


def is_verifying(cluster: Cluster) -> bool:
    status = get_status(cluster)
    return "have verified" in status["move"]["summary"] and status["health"] == "healthy"


def check_notice(is_control: bool) -> bool:
    with Cluster(4, 1, 4, 1, server_flags=["--maintenance-scrub-bytes-per-second=32KiB"]) as cluster:
        cluster.start_nodes(*cluster.nodes)
        cluster.wait_until_ready()
        cluster.create_bucket("data")
        for number in range(40):
            assert cluster.send_request(0, "PUT", f"/data/key{number}", body=b"x" * 600_000).status == 200
        if not is_control:
            cluster.append_nodes(4, 1)
            cluster.check_command("cluster", "add")
            assert wait_until(lambda: is_verifying(cluster), 60)
        failed_indexes = cluster.nodes[-2:]
        cluster.stop_nodes(*failed_indexes)
        for index in failed_indexes:
            cluster.replace_drive(cluster.get_disks(index)[0])
        cluster.start_nodes(*failed_indexes)
        # A switch counts as recent for 40 s.
        time.sleep(50)
        status = get_status(cluster)
        print(f"health: {status['health']}\nnotice: {status.get('notice')}\nmove: {status.get('move', {}).get('summary')}")
        assert status["health"] == "unavailable"
        return "recover" not in json.dumps([status.get("notice"), status.get("move")])


if __name__ == "__main__":
    run_scenario(check_notice)
