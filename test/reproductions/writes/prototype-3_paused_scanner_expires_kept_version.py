"""A paused scanning node expires the only noncurrent version of a key, although NewerNoncurrentVersions is 1.

Each key has v1, v2 and v3, so v1 is due. The scanning node is paused, a client removes v2 (204) and then reads v1 (200), and the node resumes.
The versions are written while all clocks are 5 days behind. --control removes v2 before the rule is set.
"""

import json
import signal
import time

from harness.growth_cluster import Cluster, map_parallel, wait_until
from harness.versioned_buckets import (
    IS_CONTROL,
    enable_versioning,
    exit_with_result,
    put_lifecycle,
    set_clock_offset,
)

KEY_COUNT, ROUND_COUNT, CANDIDATE_COUNT, PAUSE_SECONDS = 300, 4, 48, 7
RULE = (
    "<Rule><Status>Enabled</Status><Filter/><NoncurrentVersionExpiration><NoncurrentDays>2</NoncurrentDays>"
    "<NewerNoncurrentVersions>1</NewerNoncurrentVersions></NoncurrentVersionExpiration></Rule>"
)


def read_expired_keys(cluster, index, bucket):
    lines = cluster.get_log_path(index).read_text().split("\n")[:-1]
    return {
        json.loads(line)["key"]
        for line in lines
        if "lifecycle expired" in line and f'"{bucket}"' in line
    }


def run_round(cluster, bucket):
    """Return the numbers of versions that were readable after the removal, and of those that are gone afterwards."""
    keys = [f"key{number:04}" for number in range(KEY_COUNT)]
    assert cluster.send_request(0, "PUT", f"/{bucket}").status == 200
    assert {set_clock_offset(cluster, index, -5 * 86400) for index in range(4)} == {200}
    enable_versioning(cluster, bucket)
    ids = dict(
        zip(
            keys,
            map_parallel(
                lambda key: [
                    cluster.send_request(
                        0, "PUT", f"/{bucket}/{key}", body=body
                    ).headers["x-amz-version-id"]
                    for body in (b"1", b"2", b"3")
                ],
                keys,
            ),
        )
    )
    assert {set_clock_offset(cluster, index, 0) for index in range(4)} == {200}

    def send_version_request(index, method, key, position):
        return cluster.send_request(
            index, method, f"/{bucket}/{key}", {"versionId": ids[key][position]}
        ).status

    def remove_witnesses(index, candidates):
        is_kept = map_parallel(
            lambda key: (
                send_version_request(index, "DELETE", key, 1) == 204
                and send_version_request(index, "HEAD", key, 0) == 200
            ),
            candidates,
            CANDIDATE_COUNT,
        )
        return [key for key, kept in zip(candidates, is_kept) if kept]

    kept_keys = remove_witnesses(0, keys[:CANDIDATE_COUNT]) if IS_CONTROL else None
    time.sleep(5)  # A scan yields to recent clients.
    assert put_lifecycle(cluster, RULE, bucket).status == 200
    assert wait_until(
        lambda: any(
            len(read_expired_keys(cluster, index, bucket)) >= 20 for index in range(4)
        ),
        60,
        0.003,
    )
    scanner = max(
        range(4), key=lambda index: len(read_expired_keys(cluster, index, bucket))
    )
    cluster.processes[scanner].send_signal(signal.SIGSTOP)
    other, expired_keys = (scanner + 1) % 4, read_expired_keys(cluster, scanner, bucket)
    if not IS_CONTROL:
        kept_keys = remove_witnesses(
            other, [key for key in keys if key not in expired_keys][:CANDIDATE_COUNT]
        )
    time.sleep(PAUSE_SECONDS)
    kept_keys = [
        key for key in kept_keys if send_version_request(other, "HEAD", key, 0) == 200
    ]
    cluster.processes[scanner].send_signal(signal.SIGCONT)
    assert cluster.wait_until_ready()
    time.sleep(6)
    lost_keys = [
        key for key in kept_keys if send_version_request(other, "HEAD", key, 0) == 404
    ]
    print(f"{bucket}: kept_count={len(kept_keys)}, lost_keys={lost_keys}", flush=True)
    for line in cluster.get_log_path(scanner).read_text().splitlines():
        if f'"{bucket}"' in line and any(f'"{key}"' in line for key in lost_keys[:2]):
            print(line[:600])
    return len(kept_keys), len(lost_keys)


def run_test():
    with Cluster(
        4, 1, 4, 1, server_flags=["--maintenance-lifecycle-interval=1s"]
    ) as cluster:
        cluster.start_service()
        kept_count, lost_count = map(
            sum,
            zip(
                *(
                    run_round(cluster, f"round{number}")
                    for number in range(2 if IS_CONTROL else ROUND_COUNT)
                )
            ),
        )
        assert kept_count
        return (
            int(lost_count > 0),
            f"{lost_count} of {kept_count} versions have expired after they had ceased to be due",
        )


exit_with_result(run_test)
