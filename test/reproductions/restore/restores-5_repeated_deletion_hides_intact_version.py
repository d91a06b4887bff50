"""A repeated "recover --delete-lost" puts a delete marker above an intact version, and the runbook's sync then reverts the key.

Both sets have lost two disks. The operator follows the runbook for one set, then for the other, and repeats the command that asks for it.
With --control, both sets are recovered before the first --delete-lost.
"""

import os
import re
import subprocess
import time

from harness.installed_cluster import wait_until
from harness.operated_cluster import IS_CONTROL, OperatedCluster, run_reproduction

BUCKETS = [f"bucket{number}" for number in range(4)]
KEYS = [f"key{number}" for number in range(6)]
PATHS = [f"/{bucket}/{key}" for bucket in BUCKETS for key in KEYS]
BACKUP_CONTENT, CURRENT_CONTENT = b"1" * 50_000, b"2" * 50_000


def run_sync(cluster: OperatedCluster, *arguments: object) -> None:
    environment = os.environ | {"AWS_ACCESS_KEY_ID": cluster.root_key[0], "AWS_SECRET_ACCESS_KEY": cluster.root_key[1], "HOME": str(cluster.directory)}
    endpoint = f"--endpoints=http://{cluster.get_name(0)}:{cluster.port}"
    subprocess.run([cluster.binary, "sync", *map(str, arguments), endpoint], env=environment, check=True)


def check_recovery() -> tuple[bool, str]:
    with OperatedCluster(4, 2, 4, 1) as cluster:
        cluster.start_service()
        for bucket in BUCKETS:
            cluster.create_bucket(bucket)
            cluster.enable_versioning(bucket)
            for key in KEYS:
                cluster.send_checked(0, "PUT", f"/{bucket}/{key}", body=BACKUP_CONTENT)
            run_sync(cluster, f"s3://{bucket}", cluster.directory / bucket)
        for path in PATHS:
            cluster.send_checked(0, "PUT", path, body=CURRENT_CONTENT)
        # The entry is written with a node down, so it has a higher parity than the head that the undelete writes.
        cluster.stop_nodes(3)
        marker_ids = {path: cluster.send_checked(0, "DELETE", path).headers["x-amz-version-id"] for path in PATHS}
        cluster.start_nodes(3)
        cluster.wait_until_healthy()
        for path, marker_id in marker_ids.items():
            cluster.send_checked(0, "DELETE", path, {"versionId": marker_id})
        time.sleep(3)

        cluster.stop_nodes(1, 2)
        for disk in cluster.get_disks(1) + cluster.get_disks(2):
            cluster.empty_directory(disk)
        cluster.start_nodes(1, 2)
        assert wait_until(lambda: cluster.run_command("recover", "--set=0")[0] == 0, 60)
        key_list = cluster.directory / "lost.txt"
        confirm, delete = ("--confirm",), ("--confirm", "--delete-lost", f"--output={key_list}")
        steps = [(0, confirm), (1, confirm), (0, delete)] if IS_CONTROL else [(0, confirm), (0, delete), (1, confirm)]
        intact_paths = set()
        for set_index, flags in [*steps, (1, delete), (0, delete)]:
            exit_status, output = cluster.run_command("recover", f"--set={set_index}", *flags)
            intact_paths |= {f"/{bucket}/{key}" for bucket, key in re.findall(r'lost object: (\w+) "(\w+)".*has an intact copy', output)}
            print(f"set {set_index} {flags[:2]}: exit status {exit_status}: {output.splitlines()[-1][:300]}")
        assert exit_status == 0 and intact_paths
        cluster.wait_until_healthy()
        for bucket in BUCKETS:
            run_sync(cluster, cluster.directory / bucket, f"s3://{bucket}", "--keys-from", key_list, "--ignore-existing")
        responses = [cluster.send_request(0, "GET", path) for path in intact_paths]
        reverted_count = sum(response.body == BACKUP_CONTENT for response in responses)
        current_count = sum(response.body == CURRENT_CONTENT for response in responses)
        return current_count < len(responses), f"of {len(responses)} keys with an intact copy, {current_count} are current and {reverted_count} have the backup's content"


run_reproduction(check_recovery)
