"""Versions that expiry removes while the lifecycle rules are changed or deleted appear in no log.

The versions are written while the nodes' clocks are 5 days behind. All clocks are correct afterwards, and no fault follows.
An operator sets a rule, sees deletions in the log, and deletes the rule. Every version that is gone must have a log line.
--control lets the scan finish before the rule is deleted.
"""

import json
import time

from harness.growth_cluster import Cluster, wait_until
from harness.versioned_buckets import IS_CONTROL, enable_versioning, exit_with_result, list_versions, put_lifecycle, set_clock_offset

NODE_COUNT, KEY_COUNT, CHANGE_COUNT = 4, 1500, 4
RULE = "<Rule><Status>Enabled</Status><Filter/><NoncurrentVersionExpiration><NoncurrentDays>2</NoncurrentDays></NoncurrentVersionExpiration></Rule>"


def read_logged_versions(cluster):
    """Return the versions of all lines about a deletion, also those with an unknown outcome."""
    lines = [line for index in range(NODE_COUNT) for line in cluster.get_log_path(index).read_text().split("\n")[:-1]]
    entries = [json.loads(line) for line in lines if '"remove_noncurrent"' in line]
    return {(entry["key"], entry["version_id"]) for entry in entries}


def run_test():
    with Cluster(NODE_COUNT, 1, 4, 1, server_flags=["--maintenance-lifecycle-interval=1s"]) as cluster:
        cluster.start_service()
        assert {set_clock_offset(cluster, index, -5 * 86400) for index in range(NODE_COUNT)} <= {200, 204}
        enable_versioning(cluster)
        for _ in range(2):
            cluster.put_objects(0, [f"key{number:04}" for number in range(KEY_COUNT)])
        assert {set_clock_offset(cluster, index, 0) for index in range(NODE_COUNT)} <= {200, 204}
        initial = {(version.key, version.id) for version in list_versions(cluster)}
        for _ in range(CHANGE_COUNT):
            logged_count = len(read_logged_versions(cluster))
            if logged_count > KEY_COUNT - 200:
                break
            assert put_lifecycle(cluster, RULE).status == 200
            expected_count = KEY_COUNT if IS_CONTROL else logged_count + 20
            assert wait_until(lambda: len(read_logged_versions(cluster)) >= expected_count, 120, 0.005), "expiry does not progress"
            assert cluster.send_request(1, "DELETE", "/data", {"lifecycle": ""}).status == 204
            time.sleep(2)
        removed = initial - {(version.key, version.id) for version in list_versions(cluster)}
        unlogged = sorted(removed - read_logged_versions(cluster))
        log_text = "".join(cluster.get_log_path(index).read_text() for index in range(NODE_COUNT))
        unlogged = [version for version in unlogged if version[1] not in log_text]
        if unlogged:
            return 1, f"BUG: expiry removed {len(removed)} versions, and {len(unlogged)} of them are in no log, such as {unlogged[0]}"
        return 0, f"the promise held: all {len(removed)} removed versions are logged"


exit_with_result(run_test)
