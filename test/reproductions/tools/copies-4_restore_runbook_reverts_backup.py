"""Step 10 of "Restore a whole cluster" must not destroy overwrites that only the object backup has.

It follows the branch "afterwards only with --ignore-existing". The control follows "before clients write", without that flag.
"""

import re
import subprocess

from harness.backups import back_up_nodes, restore_nodes
from harness.mounted_cluster import Cluster, wait_until
from harness.operated_cluster import IS_CONTROL, run_reproduction

KEYS = [f"key{number:02}" for number in range(20)]


def run_scenario() -> tuple[bool, str]:
    with Cluster(4, 1, 4, 1) as cluster:
        cluster.start_nodes(*cluster.nodes)
        cluster.wait_until_ready()
        cluster.create_bucket("results")
        backup = cluster.directory / "object-backup"
        environment = {
            "AWS_ACCESS_KEY_ID": cluster.root_key[0],
            "AWS_SECRET_ACCESS_KEY": cluster.root_key[1],
            "AWS_ENDPOINT_URL": f"http://{cluster.get_name(0)}:{cluster.port}",
            "AWS_EC2_METADATA_DISABLED": "true",
            "HOME": str(cluster.directory),
        }

        def run_sync(*arguments: object) -> subprocess.CompletedProcess[str]:
            result = subprocess.run([cluster.binary, "sync", *map(str, arguments)], env=environment, capture_output=True, text=True, check=False)
            print("$ shardwalk sync", *arguments, "->", result.returncode, "\n", result.stderr[-400:])
            return result

        def put_objects(content: bytes) -> None:
            for key in KEYS:
                assert cluster.send_request(0, "PUT", f"/results/{key}", body=content).status == 200

        put_objects(b"before the disk backup")
        cluster.stop_nodes(*cluster.nodes)
        back_up_nodes(cluster, cluster.nodes)
        cluster.start_nodes(*cluster.nodes)
        cluster.wait_until_ready()
        expected = b"after the disk backup"
        put_objects(expected)
        assert run_sync("s3://results", backup).returncode == 0

        restore_nodes(cluster, cluster.nodes)
        assert wait_until(lambda: cluster.run_command("restore", "--confirm")[0] == 0 or cluster.send_request(0, "GET", "/results/key00").status == 200, 60)
        cluster.wait_until_ready()
        copy_back = run_sync(backup, "s3://results", *([] if IS_CONTROL else ["--ignore-existing"]))
        if copy_back.returncode != 0 or "warning" in copy_back.stderr:
            return False, "the copy back reports the objects that it has not restored"
        (recovery_id,) = re.findall(r"--accept-recovery (\w+)", run_sync("s3://results", backup).stderr)
        assert run_sync("s3://results", backup, "--accept-recovery", recovery_id).returncode == 0
        lost_count = sum(expected not in (cluster.send_request(0, "GET", f"/results/{key}").body, (backup / key).read_bytes()) for key in KEYS)
        return lost_count > 0, f"{lost_count} of {len(KEYS)} overwrites that the object backup had exist nowhere"


run_reproduction(run_scenario)
