#!/usr/bin/env python3
"""`aws s3 sync` requests a page only after it has transferred an earlier one, so a slow transfer outlives its token.

The documented clock-offset fault stands in for 16 minutes of transfer. --control omits it.
The cluster has a listing.token_lifetime of an hour. With --default-lifetime, the sync fails as documented.
"""

import concurrent.futures
import os
import subprocess
import sys
import time
import traceback

from harness.dev_cluster import Cluster

OBJECT_COUNT = 5000
try:
    with Cluster(*([] if "--default-lifetime" in sys.argv else ["--listing-token-lifetime=1h"])) as cluster:
        assert cluster.send_request("PUT", "/results").status == 200
        with concurrent.futures.ThreadPoolExecutor(8) as executor:
            statuses = executor.map(
                lambda index: cluster.send_request("PUT", f"/results/{index:05}.vcf", body=b"variants").status, range(OBJECT_COUNT)
            )
            assert set(statuses) == {200}
        output_directory = cluster.directory / "output"
        output_directory.mkdir()
        sync = subprocess.Popen(
            ["aws", "s3", "sync", "s3://results/", output_directory],
            env=cluster.get_environment(),
            stdout=subprocess.DEVNULL,
            stderr=subprocess.PIPE,
            text=True,
        )
        while sync.poll() is None and len(os.listdir(output_directory)) < 100:
            time.sleep(0.005)
        if "--control" not in sys.argv:
            assert cluster.send_request("POST", "/-/admin/fault", [("clock-offset", "16m")]).status == 200
        error_text = sync.communicate(timeout=150)[1]
        file_count = len(os.listdir(output_directory))
        print(f"aws exit status {sync.returncode}; {file_count} of {OBJECT_COUNT} files; stderr: {error_text[-200:].strip()}")
except Exception:
    traceback.print_exc()
    sys.exit(2)
sys.exit(int(file_count < OBJECT_COUNT))
