"""After "recover --delete-lost", removing a key's oldest version by id makes another, outdated version current.

--control leaves the removal out.
"""

import base64
import hashlib
import time

from harness.installed_cluster import Cluster, run_scenario, wait_until

VERSIONING = b"<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>"
# The two small versions survive the loss of two of four disks, and the last one does not.
BODIES = [b"first", b"second", b"x" * 100_000]


def read_key(cluster: Cluster) -> tuple[int, bytes, list[str]]:
    response = cluster.send_request(0, "GET", "/data/key")
    return response.status, response.body[:10] if response.status == 200 else b"", cluster.list_keys(0, "data")


def check_removal(is_control: bool) -> bool:
    with Cluster(4, 1, 4, 1) as cluster:
        cluster.start_service()
        headers = {"content-md5": base64.b64encode(hashlib.md5(VERSIONING).digest()).decode()}
        assert cluster.send_request(0, "PUT", "/data", {"versioning": ""}, headers, VERSIONING).status == 200
        version_ids = [cluster.send_request(0, "PUT", "/data/key", body=body).headers["x-amz-version-id"] for body in BODIES]

        cluster.stop_nodes(2, 3)
        for index in (2, 3):
            cluster.empty_directory(cluster.get_disks(index)[0])
        cluster.start_nodes(2, 3)
        assert wait_until(lambda: cluster.run_command("recover", "--set=0")[0] == 0, 60)
        exit_status, output = cluster.run_command("recover", "--set=0", "--confirm", "--delete-lost")
        assert exit_status == 0, output
        assert cluster.run_command("status", "--check", "--wait=60s")[0] == 0

        print("after the recovery:", earlier_state := read_key(cluster))
        if not is_control:
            assert cluster.send_request(0, "DELETE", "/data/key", {"versionId": version_ids[0]}).status == 204
        time.sleep(2)
        print("at the end:", later_state := read_key(cluster))
        return earlier_state != later_state


if __name__ == "__main__":
    run_scenario(check_removal)
