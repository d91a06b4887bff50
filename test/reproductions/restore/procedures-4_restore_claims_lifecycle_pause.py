""""restore --confirm" prints that expiry is paused, but it is not. --control also moves the set with hash 0."""

import subprocess
import time

from harness.installed_cluster import wait_until
from harness.operated_cluster import IS_CONTROL, OperatedCluster, run_reproduction

RULES = b"""<LifecycleConfiguration><Rule><ID>all</ID><Status>Enabled</Status><Filter></Filter>
<Expiration><Date>2020-01-01T00:00:00Z</Date></Expiration></Rule></LifecycleConfiguration>"""


def run_scenario():
    with OperatedCluster(8, 1, 4, 1, server_flags=["--maintenance-lifecycle-interval=3s"]) as cluster:
        cluster.start_service()
        cluster.wait_until_healthy()
        cluster.stop_nodes(*cluster.nodes)
        # "Move disks to other machines": set 0 is on nodes 0 to 3, and set 1 on nodes 4 to 7.
        for index in range(0 if IS_CONTROL else 4, 8):
            disk = cluster.get_disks(index)[0]
            old_disk = disk.rename(disk.with_name("old"))
            subprocess.run(["rsync", "-aH", f"{old_disk}/", f"{disk}/"], check=True)
        cluster.start_nodes(*cluster.nodes)
        time.sleep(3)
        print(output := cluster.run_checked("restore", "--confirm", "--keep-access-keys"))
        claims_pause = "Lifecycle expiry is paused" in output
        cluster.wait_until_healthy()
        is_paused = cluster.get_status().get("lifecycle_paused", False)
        cluster.put_objects(0, "data", [f"key{number}" for number in range(20)])
        cluster.put_configuration("data", "lifecycle", RULES)
        wait_until(lambda: not cluster.list_keys(0, "data"), 12)
        expired_count = 20 - len(cluster.list_keys(0, "data"))
        message = f"restore reports a pause: {claims_pause}; status reports a pause: {is_paused}; {expired_count} of 20 objects expired"
        return claims_pause and (expired_count > 0 or not is_paused), message


run_reproduction(run_scenario)
