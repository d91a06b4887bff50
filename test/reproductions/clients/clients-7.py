#!/usr/bin/env python3
"""`s5cmd sync --delete` empties its destination and exits 0 if the listing of the source fails.

The trigger is `key rotate`. With --partition it is a node that is cut off from its peers, and s5cmd gets one retry
instead of ten, which would take 11 minutes. --control omits the trigger. --exit-on-error is passed to s5cmd.
"""

import json
import os
import subprocess
import sys
import time
import traceback

from harness.dev_cluster import BINARY, Cluster

OBJECT_COUNT = 20
try:
    with Cluster() as cluster:

        def run_key_command(*arguments):
            return subprocess.run([BINARY, "key", *arguments, "--dev-dir", cluster.data_directory], capture_output=True, check=True).stdout

        assert cluster.send_request("PUT", "/results").status == 200
        for index in range(OBJECT_COUNT):
            assert cluster.send_request("PUT", f"/results/sample{index}.vcf", body=b"variants").status == 200
        key, mirror_directory = json.loads(run_key_command("add", "--json", "--read-only", "results")), cluster.directory / "mirror"
        environment = cluster.get_environment() | {"AWS_ACCESS_KEY_ID": key["access_key"], "AWS_SECRET_ACCESS_KEY": key["secret_key"]}
        command = [
            "s5cmd",
            *["--retry-count=1"] * ("--partition" in sys.argv),
            "sync",
            "--delete",
            *["--exit-on-error"] * ("--exit-on-error" in sys.argv),
            "s3://results/*",
            f"{mirror_directory}/",
        ]
        subprocess.run(["s5cmd", "cp", *command[-2:]], env=environment, capture_output=True, check=True)
        assert len(os.listdir(mirror_directory)) == OBJECT_COUNT
        if "--control" in sys.argv:
            pass
        elif "--partition" in sys.argv:
            assert cluster.send_request("POST", "/-/admin/fault", [("partition", "1,2,3")]).status == 200
        else:
            run_key_command("rotate", key["access_key"])
        time.sleep(8)
        sync = subprocess.run(command, env=environment, capture_output=True, text=True)
        file_count = len(os.listdir(mirror_directory))
        print(f"s5cmd exit status {sync.returncode}; {file_count} of {OBJECT_COUNT} files remain; stderr: {sync.stderr[:300]}")
except Exception:
    traceback.print_exc()
    sys.exit(2)
sys.exit(int(file_count < OBJECT_COUNT))
