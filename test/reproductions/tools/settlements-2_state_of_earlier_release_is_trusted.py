"""sync trusts a state record that release 0.4.0 saved for a file on tmpfs, and misses every later store through a mapping.

--control makes the first run with the current binary. SHARDWALK_0_4_0_BIN is that release. --overlay uses an overlay on tmpfs.
"""

import mmap
import os
import subprocess
import sys
import time

from harness.growth_cluster import BINARY, Cluster
from harness.versioned_buckets import IS_CONTROL, exit_with_result

EARLIER_BINARY = BINARY if IS_CONTROL else os.environ["SHARDWALK_0_4_0_BIN"]


def run_test() -> tuple[int, str]:
    with Cluster(4, 1, 4, 1) as cluster:
        cluster.start_service()
        source = cluster.directory / "source"
        source.mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "tmpfs", source], check=True)
        if "--overlay" in sys.argv:
            for name in ("lower", "upper", "work", "merged"):
                (source / name).mkdir()
            options = f"lowerdir={source}/lower,upperdir={source}/upper,workdir={source}/work"
            subprocess.run(["mount", "-t", "overlay", "-o", options, "overlay", source := source / "merged"], check=True)
        environment = {
            "AWS_ACCESS_KEY_ID": cluster.root_key[0], "AWS_SECRET_ACCESS_KEY": cluster.root_key[1], "AWS_REGION": "us-east-1",
            "AWS_EC2_METADATA_DISABLED": "true", "HOME": str(cluster.directory),
        }

        def run_sync(binary: str, *flags: str) -> int:
            command = [binary, "sync", str(source), "s3://data", f"--endpoints=http://127.0.0.1:{cluster.ports[0]}", *flags]
            return subprocess.run(command, env=environment).returncode

        (source / "table").write_bytes(b"0000")
        with (source / "table").open("r+b") as file, mmap.mmap(file.fileno(), 4) as mapping:
            mapping[:] = b"1111"
            time.sleep(3)
            assert run_sync(EARLIER_BINARY) == 0
            assert run_sync(BINARY) == 0
            mapping[:] = b"2222"
        statuses = [run_sync(BINARY), run_sync(BINARY), run_sync(BINARY, "--check")]
        content = cluster.send_request(0, "GET", "/data/table").body
        return int(content != b"2222"), f"expected b'2222', actual {content!r} after the exit statuses {statuses}"


exit_with_result(run_test)
