"""`aws s3 sync` exits with 0, prints no error and leaves files out if its node is paused during the uploads.

The read timeout is 2 s instead of 60 s, to keep the run short. --control pauses no node.
--remove runs `aws s3 rm --recursive` instead.
"""

import os
import signal
import sys

from harness.clients import list_keys, start_client
from harness.isolated_cluster import IS_CONTROL, Cluster, run_main, wait_until
from harness.proxies import limit_response_rate

KEY_COUNT = 40


def main():
    with Cluster() as cluster:
        is_removal, keys = "--remove" in sys.argv, [f"{index}.txt" for index in range(KEY_COUNT)]
        cluster.put_objects("results", keys if is_removal else [])
        source, node_pid = cluster.directory / "source", cluster.info["nodes"][0]["pid"]
        source.mkdir()
        for key in keys:
            (source / key).write_text(key)
        initial_count, expected_count = (KEY_COUNT, 0) if is_removal else (0, KEY_COUNT)
        limit_response_rate("100kbit", "9000 0xffff")
        arguments = ["rm", "--recursive"] if is_removal else ["sync", "source"]
        process = start_client(
            cluster, cluster.endpoints[0], ["aws", "--cli-read-timeout=2", "s3", *arguments, "s3://results", "--only-show-errors"]
        )
        wait_until(lambda: len(list_keys(cluster, "results", cluster.endpoints[1])) != initial_count)
        if not IS_CONTROL:
            os.kill(node_pid, signal.SIGSTOP)
        output, error_output = process.communicate(timeout=150)
        os.kill(node_pid, signal.SIGCONT)
        actual_count = len(list_keys(cluster, "results", cluster.endpoints[1]))
        print(
            f"exit status {process.returncode}, output {(output + error_output)[:300]!r}; objects: expected {expected_count}, actual {actual_count}"
        )
        return process.returncode == 0 and actual_count != expected_count


run_main(main)
