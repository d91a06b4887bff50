"""Expiry of a noncurrent marker races with the removal of the current object, and leaves a key with neither an object nor a marker.

Each key has v1, a marker and v2, written while all clocks are 5 days behind. A rule expires noncurrent versions, and a client removes v2
of the keys that the scan is reaching, while the scanning node is paused. --control removes v2 before the rule is set.
"""

import json
import signal
import time

from harness.growth_cluster import Cluster, map_parallel, wait_until
from harness.versioned_buckets import IS_CONTROL, enable_versioning, exit_with_result, list_versions, put_lifecycle, set_clock_offset

KEY_COUNT, ROUND_COUNT, CLIENT_COUNT, SCANNER_INDEX = 200, 8, 32, 0
RULE = "<Rule><Status>Enabled</Status><Filter/><NoncurrentVersionExpiration><NoncurrentDays>2</NoncurrentDays></NoncurrentVersionExpiration></Rule>"


def read_expired_keys(cluster, bucket):
    lines = [line for index in range(4) for line in cluster.get_log_path(index).read_text().split("\n")[:-1]]
    return {json.loads(line)["key"] for line in lines if '"remove_noncurrent"' in line and f'"{bucket}"' in line}


def run_round(cluster, bucket):
    """Return the keys that have versions, but no latest one."""
    keys = [f"key{number:04}" for number in range(KEY_COUNT)]
    assert cluster.send_request(0, "PUT", f"/{bucket}").status == 200
    assert {set_clock_offset(cluster, index, -5 * 86400) for index in range(4)} == {200}
    enable_versioning(cluster, bucket)

    def write_history(key):
        return [cluster.send_request(0, method, f"/{bucket}/{key}", body=body).headers["x-amz-version-id"] for method, body in (("PUT", b"1"), ("DELETE", b""), ("PUT", b"2"))]

    ids = dict(zip(keys, map_parallel(write_history, keys)))
    assert {set_clock_offset(cluster, index, 0) for index in range(4)} == {200}

    def remove_current_objects(selected):
        statuses = map_parallel(lambda key: cluster.send_request(1, "DELETE", f"/{bucket}/{key}", {"versionId": ids[key][2]}).status, selected, CLIENT_COUNT)
        assert set(statuses) <= {204}, statuses

    if IS_CONTROL:
        remove_current_objects(keys)
    time.sleep(5)  # A scan yields to recent clients.
    assert put_lifecycle(cluster, RULE, bucket).status == 200
    assert wait_until(lambda: len(read_expired_keys(cluster, bucket)) >= 5, 60, 0.003)
    cluster.processes[SCANNER_INDEX].send_signal(signal.SIGSTOP)
    expired_keys = read_expired_keys(cluster, bucket)
    if not IS_CONTROL:
        remove_current_objects([key for key in keys if key not in expired_keys][:CLIENT_COUNT])
    cluster.processes[SCANNER_INDEX].send_signal(signal.SIGCONT)
    time.sleep(5)
    versions = list_versions(cluster, bucket=bucket)
    headless_keys = sorted({version.key for version in versions} - {version.key for version in versions if version.is_latest})
    for key in headless_keys[:1]:
        print([version for version in versions if version.key == key], "GET:", cluster.send_request(0, "GET", f"/{bucket}/{key}").status)
    return headless_keys


def run_test():
    with Cluster(4, 1, 4, 1, server_flags=["--maintenance-lifecycle-interval=1s"]) as cluster:
        cluster.start_service()
        for number in range(2 if IS_CONTROL else ROUND_COUNT):
            if keys := run_round(cluster, f"round{number}"):
                return 1, f"in round {number}, {len(keys)} of {KEY_COUNT} keys have a version, but no current object and no marker"
        return 0, "every key with versions has a current object or a marker"


exit_with_result(run_test)
