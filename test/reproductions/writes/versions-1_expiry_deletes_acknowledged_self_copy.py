"""A copy of an object onto itself gets 200, which restarts the object's age, but lifecycle expiry deletes the object.

The objects are written while the nodes' clocks are 5 days behind. All clocks are correct afterwards, and no fault follows.
The rule has Days=2. Each object is copied onto itself once, while the first scan runs.
A copy may get 404 (the expiry came first), 409 or 503. After 200, the object must exist.
--control finishes the copies before the rule is set.
"""

import collections
import os
import time

from harness.growth_cluster import Cluster, map_parallel, wait_until
from harness.versioned_buckets import IS_CONTROL, exit_with_result, put_lifecycle, set_clock_offset

NODE_COUNT, KEY_COUNT, OBJECT_SIZE, ROUND_COUNT = 4, 24, 8 << 20, 6
RULE = "<Rule><ID>old</ID><Status>Enabled</Status><Filter/><Expiration><Days>2</Days></Expiration></Rule>"


def count_expiries(cluster, bucket):
    lines = [line for index in range(NODE_COUNT) for line in cluster.get_log_path(index).read_text().splitlines()]
    return sum("lifecycle expired" in line and f'"{bucket}"' in line for line in lines)


def run_round(cluster, bucket, keys):
    def copy_onto_itself(key):
        time.sleep(keys.index(key) / KEY_COUNT)  # The scan starts within 1 s.
        headers = {"x-amz-copy-source": f"/{bucket}/{key}", "x-amz-metadata-directive": "REPLACE", "x-amz-meta-keep": "yes"}
        response = cluster.send_request(keys.index(key) % NODE_COUNT, "PUT", f"/{bucket}/{key}", headers=headers)
        return 500 if response.status == 200 and b"<CopyObjectResult" not in response.body else response.status

    def get_status(key):
        return cluster.send_request(0, "HEAD", f"/{bucket}/{key}").status

    if IS_CONTROL:
        statuses = map_parallel(copy_onto_itself, keys, KEY_COUNT)
    assert put_lifecycle(cluster, RULE, bucket).status == 200
    if not IS_CONTROL:
        statuses = map_parallel(copy_onto_itself, keys, KEY_COUNT)
    assert wait_until(lambda: get_status("untouched") == 404, 30), "the object that was not copied has not expired"
    time.sleep(1.5)
    outcomes = collections.Counter((status, get_status(key)) for key, status in zip(keys, statuses))
    print(f"{bucket}: (status of the copy, status of a later HEAD) = {dict(outcomes)}, logged expiries = {count_expiries(cluster, bucket)}", flush=True)
    return outcomes


def run_test():
    with Cluster(NODE_COUNT, 1, 4, 1, server_flags=["--maintenance-lifecycle-interval=1s"]) as cluster:
        cluster.start_service()
        keys, body, outcomes = [f"sample{number:02}.bam" for number in range(KEY_COUNT)], os.urandom(OBJECT_SIZE), collections.Counter()
        for round_number in range(2 if IS_CONTROL else ROUND_COUNT):
            bucket = f"round{round_number}"
            assert cluster.send_request(0, "PUT", f"/{bucket}").status == 200
            assert {set_clock_offset(cluster, index, -5 * 86400) for index in range(NODE_COUNT)} <= {200, 204}
            assert set(map_parallel(lambda key: cluster.send_request(0, "PUT", f"/{bucket}/{key}", body=body).status, [*keys, "untouched"], 4)) == {200}
            assert {set_clock_offset(cluster, index, 0) for index in range(NODE_COUNT)} <= {200, 204}
            outcomes += run_round(cluster, bucket, keys)
            if outcomes[200, 404]:
                return 1, f"BUG: {outcomes[200, 404]} objects were deleted by Days=2 although their copy onto themselves had just got 200"
            map_parallel(lambda key: cluster.send_request(0, "DELETE", f"/{bucket}/{key}"), keys)
        return 0, f"the promise held: all {outcomes[200, 200]} objects whose copy got 200 exist"


exit_with_result(run_test)
