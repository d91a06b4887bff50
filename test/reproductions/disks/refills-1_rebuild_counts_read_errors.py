"""The rebuild of two new drives of one node makes `status` report read errors on them, although no drive has a fault.

--control replaces one drive at a time.
"""

import json
import os

from harness.mounted_cluster import Cluster, map_parallel, run_scenario

OBJECT_COUNT, ROUND_COUNT = 400, 20


def count_read_errors(cluster: Cluster) -> list[int]:
    status = json.loads(cluster.send_request(1, "GET", "/-/admin/status").body)
    return [disk["read_errors"] for item in status["sets"] for disk in item["disks"]]


def check_replacement(is_control: bool) -> bool:
    with Cluster(4, 2, 8, 2, drive_size="1g") as cluster:
        cluster.start_nodes(*cluster.nodes)
        cluster.wait_until_ready()
        cluster.create_bucket("data")
        body = os.urandom(1 << 20)
        assert set(map_parallel(lambda key: cluster.send_request(1, "PUT", f"/data/{key}", body=body).status, range(OBJECT_COUNT), 3)) == {200}
        error_count = 0
        for _ in range(ROUND_COUNT):
            cluster.check_command("status", "--check", "--wait", "90s")
            cluster.stop_nodes(0)
            for path in cluster.get_disks(0)[: 1 if is_control else 2]:
                cluster.replace_drive(path)
            cluster.start_nodes(0)
            cluster.wait_until_ready()
            cluster.check_command("status", "--check", "--wait", "90s")
            print("read errors by disk:", counts := count_read_errors(cluster), flush=True)
            error_count += sum(counts)
        print(*[line[:500] for line in (cluster.directory / "0.log").read_text().splitlines() if "read failed" in line or "damaged" in line][:8], sep="\n")
        return error_count > 0


run_scenario(check_replacement)
