"""diff --changed omits a reverted key, without a warning, if the node that removed the version has a clock 2 minutes behind.

--control leaves that clock correct. --overwrite keeps the offset, and restores the content with a PUT instead.
"""

import sys
import time

from harness.growth_cluster import Cluster
from harness.versioned_buckets import IS_CONTROL, enable_versioning, exit_with_result, set_clock_offset

# diff --changed lists every key that was modified in the 30 s before OLD began.
OBJECT_AGE_SECONDS = 35
GATEWAY, OBJECT_PATH = 4, "/data/calls.vcf"


def run_test() -> tuple[int, str]:
    with Cluster(4, 1, 4, 1, gateway_count=1) as cluster:
        cluster.start_service()

        def run_tool(*arguments: str) -> str:
            status, output = cluster.run_command(*arguments, index=0)
            assert status == 0, output
            return str(output)

        enable_versioning(cluster)
        assert IS_CONTROL or set_clock_offset(cluster, GATEWAY, -120) == 200
        assert cluster.send_request(0, "PUT", OBJECT_PATH, body=b"correct").status == 200
        time.sleep(OBJECT_AGE_SECONDS)
        run_tool("ls", "s3://data", "--output=old.csv")
        version_id = cluster.send_request(0, "PUT", OBJECT_PATH, body=b"corrupt").headers["x-amz-version-id"]
        if "--overwrite" in sys.argv:
            assert cluster.send_request(GATEWAY, "PUT", OBJECT_PATH, body=b"correct").status == 200
        else:
            assert cluster.send_request(GATEWAY, "DELETE", OBJECT_PATH, {"versionId": version_id}).status == 204
        assert cluster.send_request(0, "GET", OBJECT_PATH).body == b"correct"
        run_tool("ls", "s3://data", "--output=new.csv")
        print(*((cluster.directory / f".{name}.csv.scope").read_text() for name in ("old", "new")))
        listed_keys = run_tool("diff", "old.csv", "new.csv", "--changed=-").splitlines()
        return int(listed_keys != ["calls.vcf"]), f"expected the changed keys ['calls.vcf'], actual {listed_keys}"


exit_with_result(run_test)
