"""Step 6 of "Recover a set" replaces intact objects by their older backup. It runs the manual's own commands. --control writes nothing after the backup."""

import os
import pathlib
import re
import shlex
import subprocess

from harness.installed_cluster import wait_until
from harness.operated_cluster import IS_CONTROL, OperatedCluster, run_reproduction

OBJECT_COUNT, OBJECT_SIZE = 60, 40_000


def read_step_commands():
    manual = pathlib.Path(os.environ["SHARDWALK_SOURCE"], "docs/operator/recover.md").read_text()
    (block,) = [block for block in re.findall(r"```console(.*?)```", manual, re.DOTALL) if "--confirm --delete-lost" in block]
    return [shlex.split(line) for line in re.findall(r"^ *\$ (?:sudo )?shardwalk (.*)$", block, re.MULTILINE)]


def run_scenario():
    with OperatedCluster(4, 2, 4, 1) as cluster:
        cluster.start_service()
        cluster.create_bucket("results")
        backup_path = str(cluster.directory / "backup")
        environment = {
            "AWS_ACCESS_KEY_ID": cluster.root_key[0],
            "AWS_SECRET_ACCESS_KEY": cluster.root_key[1],
            "AWS_ENDPOINT_URL": f"http://{cluster.get_name(0)}:{cluster.port}",
            "AWS_EC2_METADATA_DISABLED": "true",
            "HOME": str(cluster.directory),
        }

        def run_step(arguments):
            arguments = [argument.replace("/backup/results", backup_path) for argument in arguments]
            output = subprocess.run([cluster.binary, *arguments], cwd=cluster.directory, env=environment, check=True, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True).stdout
            print("$ shardwalk", *arguments, "\n" + output.splitlines()[-1])

        def put_object(key):
            bodies[key] = os.urandom(OBJECT_SIZE)
            cluster.send_checked(0, "PUT", f"/results/{key}", body=bodies[key])

        bodies, keys = {}, [f"key{number:02}" for number in range(OBJECT_COUNT)]
        for key in keys:
            put_object(key)
        run_step(["sync", "s3://results", "/backup/results"])
        deleted_keys = [] if IS_CONTROL else keys[1::3]
        for key in [] if IS_CONTROL else keys[::3]:
            put_object(key)
        for key in deleted_keys:
            cluster.send_checked(0, "DELETE", f"/results/{key}")
            del bodies[key]

        for index in (1, 2):
            cluster.kill_nodes(index)
            cluster.replace_drive(cluster.get_disks(index)[0])
        cluster.start_nodes(1, 2)
        assert wait_until(lambda: cluster.run_command("recover", "--set=0")[0] == 0, 30)
        lost_keys = set(re.findall(r'^lost object: results "(.*?)"', cluster.run_checked("recover", "--set=0", "--confirm"), re.MULTILINE))
        intact_keys = [key for key in bodies if key not in lost_keys]

        def list_changed_keys():
            return [key for key in intact_keys if cluster.send_request(0, "GET", f"/results/{key}")[:2] != (200, bodies[key])]

        assert lost_keys and wait_until(lambda: not list_changed_keys(), 20)
        for arguments in read_step_commands():
            run_step(arguments)
        reverted_count = len(list_changed_keys())
        revived_count = len(set(deleted_keys) & set(cluster.list_keys(0, "results")))
        message = f"step 6 reverted {reverted_count} of {len(intact_keys)} intact objects, and revived {revived_count} of {len(deleted_keys)} deleted keys"
        return reverted_count + revived_count > 0, message


run_reproduction(run_scenario)
