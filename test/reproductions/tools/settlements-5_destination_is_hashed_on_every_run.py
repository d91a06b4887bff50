"""sync reads all files of a seeded destination on an overlay again in every run, although neither side changes.

--control uses the underlying directory. TMPDIR must be on ext4 or XFS.
"""

import subprocess
import time

from harness.growth_cluster import BINARY, Cluster
from harness.versioned_buckets import IS_CONTROL, exit_with_result

FILE_COUNT, FILE_BYTES = 20, 1 << 20


def run_test() -> tuple[int, str]:
    with Cluster(4, 1, 4, 1) as cluster:
        cluster.start_service()
        lower, upper, work, merged = paths = [cluster.directory / name for name in ("lower", "upper", "work", "merged")]
        for path in paths:
            path.mkdir()
        if not IS_CONTROL:
            subprocess.run(["mount", "-t", "overlay", "-o", f"lowerdir={lower},upperdir={upper},workdir={work}", "overlay", merged], check=True)
        for index in range(FILE_COUNT):
            assert cluster.send_request(0, "PUT", f"/data/{index}", body=bytes([index]) * FILE_BYTES).status == 200
            (merged / str(index)).write_bytes(bytes([index]) * FILE_BYTES)
        time.sleep(4)
        environment = {"AWS_ACCESS_KEY_ID": cluster.root_key[0], "AWS_SECRET_ACCESS_KEY": cluster.root_key[1], "AWS_REGION": "us-east-1",
                       "AWS_EC2_METADATA_DISABLED": "true", "HOME": str(cluster.directory)}
        # The shell's counter includes the reads of the child that it has waited for.
        script = f"{BINARY} sync s3://data {merged} --endpoints=http://127.0.0.1:{cluster.ports[0]} && read _ count < /proc/$$/io && echo $count"
        read_bytes = [int(subprocess.check_output(["/bin/sh", "-c", script], env=environment)) for _ in range(4)]
        return int(read_bytes[-1] >= FILE_COUNT * FILE_BYTES), f"bytes read by four runs: {read_bytes}"


exit_with_result(run_test)
