#!/usr/bin/env python3
"""The AWS CLI exits 0 without storing anything if its node is paused. --control omits the pause. --defaults keeps the 60 s read timeout (3 minutes)."""

import signal
import subprocess
import sys
import time
import traceback

from harness.dev_cluster import Cluster

try:
    with Cluster() as cluster:
        path = cluster.directory / "sample.vcf"
        path.write_bytes(b"variants" * 1000)
        assert cluster.send_request("PUT", "/results").status == 200
        if "--control" not in sys.argv:
            cluster.signal_nodes(signal.SIGSTOP, 0)
        timeout_flags = [] if "--defaults" in sys.argv else ["--cli-read-timeout", "3"]
        upload = subprocess.run(
            ["aws", *timeout_flags, "s3", "cp", "--no-progress", path, "s3://results/"], env=cluster.get_environment(), capture_output=True
        )
        cluster.signal_nodes(signal.SIGCONT, 0)
        time.sleep(5)
        status = cluster.send_request("HEAD", "/results/sample.vcf", node_index=1).status
        print(f"aws exit status {upload.returncode}, stdout {upload.stdout}, stderr {upload.stderr}; HEAD {status}")
except Exception:
    traceback.print_exc()
    sys.exit(2)
sys.exit(int(upload.returncode == 0 and status == 404))
