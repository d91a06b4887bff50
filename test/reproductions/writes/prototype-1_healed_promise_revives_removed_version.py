"""A version returns after its removal got 204, because healing has replaced the promise of an interrupted promotion.

Each key has v1 and v2. Node 2 is partitioned while a gateway removes v2, and the promotion of v1 commits only on node 3.
Node 3 is then partitioned instead. A removal of v1 is abandoned after 0.2 s, the disks heal, and its retry gets 204.
--control omits the abandoned attempt.
"""

import time

from harness.growth_cluster import map_parallel, wait_until
from harness.interrupted_requests import (
    FIRST_GATEWAY,
    SECOND_GATEWAY,
    create_cluster,
    interrupt_requests,
    set_links,
    start_request,
)
from harness.versioned_buckets import (
    IS_CONTROL,
    enable_versioning,
    exit_with_result,
    list_versions,
)

ROUND_COUNTS, COPY_COUNT = range(8, 22), 4


def run_test():
    with create_cluster() as cluster:
        cluster.start_service()
        enable_versioning(cluster)
        round_counts = {
            f"/data/{round_count}-{copy}": round_count
            for round_count in ROUND_COUNTS
            for copy in range(COPY_COUNT)
        }
        ids = {
            path: [
                cluster.send_request(FIRST_GATEWAY, "PUT", path, body=body).headers[
                    "x-amz-version-id"
                ]
                for body in (b"v1", b"v2")
            ]
            for path in round_counts
        }

        def warm_up(gateway):
            assert wait_until(
                lambda: (
                    set(
                        map_parallel(
                            lambda path: (
                                cluster.send_request(
                                    gateway, "HEAD", path + "-absent"
                                ).status
                            ),
                            list(ids),
                        )
                    )
                    == {404}
                ),
                30,
            )

        time.sleep(2)
        set_links(cluster, (0, 1, FIRST_GATEWAY, SECOND_GATEWAY), (3, FIRST_GATEWAY))
        warm_up(FIRST_GATEWAY)
        interrupt_requests(
            cluster,
            FIRST_GATEWAY,
            [
                (count, "DELETE", path, {"versionId": ids[path][1]})
                for path, count in round_counts.items()
            ],
            3,
        )

        set_links(cluster, (0, 1, SECOND_GATEWAY), (2, SECOND_GATEWAY))
        warm_up(SECOND_GATEWAY)
        if not IS_CONTROL:
            connections = [
                start_request(
                    cluster, SECOND_GATEWAY, "DELETE", path, {"versionId": ids[path][0]}
                )
                for path in ids
            ]
            time.sleep(0.2)
            for connection in connections:
                connection.close()
            time.sleep(1)
        set_links(cluster, (0, 1, 2, SECOND_GATEWAY))
        time.sleep(12)
        statuses = map_parallel(
            lambda path: (
                cluster.send_request(
                    SECOND_GATEWAY, "DELETE", path, {"versionId": ids[path][0]}
                ).status
            ),
            list(ids),
            16,
        )
        removed_paths = [path for path, status in zip(ids, statuses) if status == 204]

        def find_readable_paths():
            return [
                path
                for path in removed_paths
                if cluster.send_request(
                    SECOND_GATEWAY, "GET", path, {"versionId": ids[path][0]}
                ).status
                == 200
            ]

        assert removed_paths and not find_readable_paths(), statuses
        set_links(cluster, range(6))
        assert cluster.wait_until_ready()
        time.sleep(8)
        if revived_paths := find_readable_paths():
            print(
                revived_paths,
                list_versions(cluster, prefix=revived_paths[0].removeprefix("/data/")),
                cluster.send_request(0, "GET", revived_paths[0])[:2],
            )
        return (
            int(bool(revived_paths)),
            f"{len(revived_paths)} of {len(removed_paths)} versions have returned after their removal got 204",
        )


exit_with_result(run_test)
