"""undelete must not restore an object that was deleted before --since, only because a repeated DELETE falls into the interval.

--control omits the repeated DELETE.
"""

import time

from harness.dev_cluster import Cluster
from harness.user_commands import IS_CONTROL, read_object, run_reproduction, run_shardwalk, send_checked_request

WITHDRAWN_PATH, MISTAKEN_PATH = "/results/p001/withdrawn.bam", "/results/p001/reads.bam"


def reproduce():
    with Cluster() as cluster:
        send_checked_request(cluster, "PUT", "/results")
        send_checked_request(
            cluster, "PUT", "/results", [("versioning", "")], b"<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>"
        )
        for path in (WITHDRAWN_PATH, MISTAKEN_PATH):
            send_checked_request(cluster, "PUT", path, body=b"reads")
        send_checked_request(cluster, "DELETE", WITHDRAWN_PATH)
        time.sleep(4)
        since = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(time.time() - 1))
        send_checked_request(cluster, "DELETE", MISTAKEN_PATH)
        if not IS_CONTROL:
            send_checked_request(cluster, "DELETE", WITHDRAWN_PATH)
        run_shardwalk(cluster, "undelete", "s3://results/p001/", "--since", since, must_succeed=True)
        if read_object(cluster, MISTAKEN_PATH) is None:
            raise RuntimeError(f"undelete did not restore {MISTAKEN_PATH}")
        is_restored = read_object(cluster, WITHDRAWN_PATH) is not None
        return is_restored, f"the object that was deleted before --since is {'readable again' if is_restored else 'still deleted'}"


run_reproduction(reproduce)
