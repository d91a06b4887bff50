"""diff refuses a manifest that release 0.4.0 (SHARDWALK_0_4_0_BIN) wrote with --apply-changes, once it is renamed without its scope file."""

import concurrent.futures
import json
import os
import subprocess
import threading

from harness.growth_cluster import Cluster
from harness.versioned_buckets import exit_with_result

EARLIER_BINARY, MAX_PASS_COUNT = os.environ["SHARDWALK_0_4_0_BIN"], 100


def run_test() -> tuple[int, str]:
    with Cluster(4, 1, 4, 1) as cluster, concurrent.futures.ThreadPoolExecutor(1) as executor:
        cluster.start_service()
        cluster.put_objects(0, [f"existing-{index}" for index in range(100)])
        environment = {"AWS_ACCESS_KEY_ID": cluster.root_key[0], "AWS_SECRET_ACCESS_KEY": cluster.root_key[1], "AWS_REGION": "us-east-1",
                       "AWS_EC2_METADATA_DISABLED": "true", "HOME": str(cluster.directory)}
        command = [EARLIER_BINARY, "ls", "s3://data", "--apply-changes", "--output=current.txt", f"--endpoints=http://127.0.0.1:{cluster.ports[0]}"]
        is_done = threading.Event()

        def overwrite_key() -> None:
            while not is_done.is_set():
                cluster.send_request(1, "PUT", "/data/existing-0", body=os.urandom(8))

        executor.submit(overwrite_key)
        try:
            for _ in range(MAX_PASS_COUNT):
                subprocess.run(command, env=environment, cwd=cluster.directory, check=True)
                if json.loads((cluster.directory / ".current.txt.scope").read_text()).get("changed_keys"):
                    break
            else:
                raise AssertionError(f"none of {MAX_PASS_COUNT} passes had a change")
        finally:
            is_done.set()
        (cluster.directory / "current.txt").rename(cluster.directory / "previous.txt")
        results = [cluster.run_command("diff", "previous.txt", "s3://data", index=0)]
        assert cluster.run_command("ls", "s3://data", "--output=current.txt", index=0)[0] == 0
        results.append(cluster.run_command("diff", "previous.txt", "current.txt", index=0))
        return int(any(status != 0 for status, _ in results)), f"expected status 0 twice, actual {results}"


exit_with_result(run_test)
