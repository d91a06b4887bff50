"""`recover --confirm` is interrupted and repeated. The set's machines are lost again, and two drives from before the first recovery are present.

The second recovery must refuse those drives, or keep the deleted keys deleted. --control does not interrupt the command.
"""

import shutil
import signal
import subprocess
import time

from harness.mounted_cluster import Cluster, run_scenario, wait_until

KEYS = [f"key{number:02}" for number in range(40)]
LOST_NODES = [4, 5, 6, 7]
COMMAND = ["recover", "--set", "1", "--confirm"]


def replace_machines(cluster, restored_nodes=()):
    cluster.stop_nodes(*LOST_NODES)
    for index in LOST_NODES:
        cluster.replace_drive(cluster.get_disks(index)[0])
        cluster.empty_directory(cluster.get_path(index, "state"))
    for index in restored_nodes:
        shutil.copytree(cluster.get_path(index, "original"), cluster.get_disks(index)[0], dirs_exist_ok=True)
    cluster.start_nodes(*LOST_NODES)
    time.sleep(5)


def has_recovery_started(cluster):
    return any("recovering a set beyond parity" in (cluster.directory / f"{index}.log").read_text() for index in cluster.nodes)


def interrupt_recovery(cluster):
    with subprocess.Popen([cluster.binary, *COMMAND, "--cluster", cluster.directory / "cluster.toml"]) as process:
        while process.poll() is None and not has_recovery_started(cluster):
            time.sleep(0.005)
        time.sleep(0.1)
        process.send_signal(signal.SIGINT)
    print("exit status of the interrupted command:", process.returncode)
    assert process.returncode != 0
    wait_until(lambda: cluster.send_request(LOST_NODES[0], "GET", "/-/ready").status == 200, 5)


def check_second_recovery(is_control):
    with Cluster(node_count=8, disk_count=1, set_size=4, parity=1) as cluster:
        cluster.start_nodes(*cluster.nodes)
        cluster.wait_until_ready()
        cluster.create_bucket("data")
        cluster.put_objects(0, "data", KEYS)
        cluster.stop_nodes(*LOST_NODES)
        for index in LOST_NODES[:2]:
            shutil.copytree(cluster.get_disks(index)[0], cluster.get_path(index, "original"), ignore=shutil.ignore_patterns("created-*"))
        cluster.start_nodes(*LOST_NODES)
        replace_machines(cluster)
        if not is_control:
            interrupt_recovery(cluster)
        print("first recovery:", cluster.check_command(*COMMAND))
        cluster.wait_until_ready()
        assert all(cluster.send_request(0, "DELETE", f"/data/{key}").status == 204 for key in KEYS)

        replace_machines(cluster, LOST_NODES[:2])
        exit_status, output = cluster.run_command(*COMMAND)
        print("second recovery:", exit_status, output[:300])
        if exit_status != 0:
            assert "gave up the disks [0 1]" in output
            return False
        cluster.wait_until_ready()
        revived_count = len(cluster.list_keys(0, "data"))
        print(f"{revived_count} of {len(KEYS)} deleted keys are listed")
        return revived_count > 0


run_scenario(check_second_recovery)
