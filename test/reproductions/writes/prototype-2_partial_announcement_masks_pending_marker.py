"""The marker of a failed DELETE joins the history after a later PUT, because another DELETE has announced a later time on one disk.

The first gateway's clock is 60 s ahead, and its announcement reaches only node 2. The marker of a second DELETE reaches only node 3.
A PUT then succeeds without node 3. --control omits the first DELETE.
"""

import time

from harness.growth_cluster import map_parallel, wait_until
from harness.interrupted_requests import (
    FIRST_GATEWAY,
    SECOND_GATEWAY,
    create_cluster,
    interrupt_requests,
    set_links,
)
from harness.versioned_buckets import (
    IS_CONTROL,
    enable_versioning,
    exit_with_result,
    list_versions,
    set_clock_offset,
)

FIRST_ROUND_COUNTS, SECOND_ROUND_COUNTS = range(5, 8), range(8, 14)


def run_test():
    with create_cluster() as cluster:
        cluster.start_service()
        enable_versioning(cluster)
        round_counts = {
            f"/data/{first}-{second}-{copy}": (first, second)
            for first in FIRST_ROUND_COUNTS
            for second in SECOND_ROUND_COUNTS
            for copy in range(5)
        }
        assert set(
            map_parallel(
                lambda path: cluster.send_request(0, "PUT", path, body=b"v1").status,
                list(round_counts),
            )
        ) == {200}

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
                            list(round_counts),
                        )
                    )
                    == {404}
                ),
                30,
            )

        def delete_keys(gateway, position, receiver):
            warm_up(gateway)
            interrupt_requests(
                cluster,
                gateway,
                [
                    (counts[position], "DELETE", path, None)
                    for path, counts in round_counts.items()
                ],
                receiver,
            )

        time.sleep(2)
        if not IS_CONTROL:
            assert set_clock_offset(cluster, FIRST_GATEWAY, 60) == 200
            set_links(
                cluster, (0, 1, 3, FIRST_GATEWAY, SECOND_GATEWAY), (2, FIRST_GATEWAY)
            )
            delete_keys(FIRST_GATEWAY, 0, 2)
        set_links(cluster, (0, 1, SECOND_GATEWAY), (3, SECOND_GATEWAY))
        delete_keys(SECOND_GATEWAY, 1, 3)

        set_links(cluster, (0, 1, 2))
        warm_up(0)
        time.sleep(5)
        written = map_parallel(
            lambda path: cluster.send_request(0, "PUT", path, body=b"v2"),
            list(round_counts),
        )
        ids = {
            path: response.headers["x-amz-version-id"]
            for path, response in zip(round_counts, written)
            if response.status == 200
        }
        before = {(version.key, version.id) for version in list_versions(cluster)}
        set_links(cluster, range(6))
        assert ids and cluster.wait_until_ready()
        time.sleep(8)
        late_markers = [
            version
            for version in list_versions(cluster)
            if (version.key, version.id) not in before and f"/data/{version.key}" in ids
        ]
        for marker in late_markers[:3]:
            path = f"/data/{marker.key}"
            assert (
                cluster.send_request(0, "DELETE", path, {"versionId": ids[path]}).status
                == 204
            )
            print(
                f"{path}: late marker {marker.id}; GET after the removal of the PUT: {cluster.send_request(0, 'GET', path).status}"
            )
        return (
            int(bool(late_markers)),
            f"{len(late_markers)} markers have joined the histories of {len(ids)} keys after an acknowledged PUT",
        )


exit_with_result(run_test)
