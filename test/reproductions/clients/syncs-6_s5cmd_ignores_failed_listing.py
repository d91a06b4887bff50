"""`s5cmd sync` without --delete, and `s5cmd du`, exit with 0 and an empty result if their listing fails.

Their access key has been rotated. --control uses the new secret.
"""

import subprocess
import time

from harness.clients import get_client_environment
from harness.isolated_cluster import IS_CONTROL, Cluster, run_main
from harness.proxies import run_key_command

KEY_COUNT = 20


def main():
    with Cluster() as cluster:
        cluster.put_objects("results", [f"run/{index}" for index in range(KEY_COUNT)])
        access_key, old_secret = run_key_command(cluster, "add", "--read-only", "results")
        _, new_secret = run_key_command(cluster, "rotate", access_key)
        time.sleep(6)
        environment = get_client_environment(cluster, cluster.endpoints[0]) | {
            "AWS_ACCESS_KEY_ID": access_key,
            "AWS_SECRET_ACCESS_KEY": new_secret if IS_CONTROL else old_secret,
        }
        sync, usage = (
            subprocess.run(["s5cmd", *arguments], env=environment, cwd=cluster.directory, capture_output=True, text=True, timeout=60)
            for arguments in (["sync", "s3://results/*", "mirror/"], ["du", "s3://results/*"])
        )
        file_count = len(list(cluster.directory.glob("mirror/run/*")))
        print(f"sync: exit status {sync.returncode}, {file_count} of {KEY_COUNT} files, stderr {sync.stderr[:100]!r}")
        print(f"du: exit status {usage.returncode}, stdout {usage.stdout!r}")
        return sync.returncode == 0 and file_count != KEY_COUNT or usage.returncode == 0 and f" {KEY_COUNT} objects" not in usage.stdout


run_main(main)
