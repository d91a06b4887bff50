"""No node scans a set for lifecycle expiry while its first node reaches only the second one.

The other three nodes reach each other, have a quorum, and serve clients. Due objects must expire within 40 intervals of 1 s.
--control cuts the first node off from all three.
"""

import time

from harness.growth_cluster import Cluster, wait_until
from harness.versioned_buckets import IS_CONTROL, exit_with_result, list_versions, put_lifecycle

RULE = "<Rule><Status>Enabled</Status><Filter><Prefix>old/</Prefix></Filter><Expiration><Date>2020-01-01T00:00:00Z</Date></Expiration></Rule>"


def run_test():
    with Cluster(4, 1, 4, 1, server_flags=["--maintenance-lifecycle-interval=1s"]) as cluster:
        cluster.start_service()
        cluster.put_objects(0, [f"old/{number}" for number in range(20)])
        first, second, *others = [disk["node"] for disk in cluster.get_table(0)["sets"][0]["disks"]]
        unreachable = [second, *others] if IS_CONTROL else others
        assert {cluster.set_partition(first, unreachable), *(cluster.set_partition(index, [first]) for index in unreachable)} <= {200, 204}
        time.sleep(5)
        assert put_lifecycle(cluster, RULE, index=second).status == 200
        is_expired = wait_until(lambda: not list_versions(cluster, second, "old/"), 40, 1)
        assert all(cluster.send_request(index, "PUT", "/data/new", body=b"new").status == 200 for index in [second, *others])
        if is_expired:
            return 0, "the promise held: the due objects have expired"
        return 1, f"BUG: {len(list_versions(cluster, second, 'old/'))} of 20 due objects remain after 40 scan intervals, although the set serves"


exit_with_result(run_test)
