"""`diff --changed` must list every rewritten key after `mv current.csv previous.csv`. --control also moves the scope record."""

import os
import subprocess
import time

from harness.installed_cluster import Cluster, map_parallel, run_scenario

KEYS = [f"{'d' * 900}/{index:04}" for index in range(3000)]


def write_keys(cluster, body):
    assert set(map_parallel(lambda key: cluster.send_request(0, "PUT", f"/data/{key}", body=body).status, KEYS, 32)) == {200}


def run_tool(cluster, arguments):
    environment = {
        "AWS_ACCESS_KEY_ID": cluster.root_key[0],
        "AWS_SECRET_ACCESS_KEY": cluster.root_key[1],
        "AWS_EC2_METADATA_DISABLED": "true",
        "AWS_ENDPOINT_URL": f"http://{cluster.get_name(0)}:{cluster.port}",
        "HOME": str(cluster.directory),
    }
    subprocess.run([cluster.binary, *arguments.split()], env=environment, check=True)


def check_changed_list(is_control):
    with Cluster(4, disk_count=1, set_size=4, parity=1) as cluster:
        os.chdir(cluster.directory)
        cluster.start_service()
        cluster.put_objects(0, "data", ["first"])
        time.sleep(32)  # --changed also lists each key that was modified since 30 s before OLD began.
        run_tool(cluster, "ls s3://data --format csv --output previous.csv")
        write_keys(cluster, b"original")
        run_tool(cluster, "ls s3://data --format csv --output current.csv")
        os.replace("current.csv", "previous.csv")
        if is_control:
            os.replace(".current.csv.scope", ".previous.csv.scope")
        write_keys(cluster, b"interim")  # A job that copies the manifest's keys now gets this content.
        time.sleep(2)
        write_keys(cluster, b"original")
        run_tool(cluster, "ls s3://data --format csv --output current.csv")
        run_tool(cluster, "diff previous.csv current.csv --changed changed.txt")
        changed_count = len((cluster.directory / "changed.txt").read_text().splitlines())
        print(f"expected {len(KEYS)} changed keys, actual {changed_count}")
        return changed_count != len(KEYS)


run_scenario(check_changed_list)
