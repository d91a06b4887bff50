"""An interrupted "restore --confirm" cannot be repeated once a node that was absent from it has started.

The node at LATE_INDEX boots only after the first attempt, and that at CRASHED_INDEX is killed during its last step.
Both belong to set 1, and have the right backup. --control starts the late node before the first attempt.
"""

import concurrent.futures
import shutil
import signal
import time

from harness.installed_cluster import Cluster, run_scenario, wait_until

TABLE_NODES, CRASHED_INDEX, LATE_INDEX, GATEWAY_INDEX = range(4), 4, 7, 8
MAX_ROUND_COUNT = 6


def start_and_wait(cluster: Cluster, indexes: list[int]) -> None:
    cluster.start_nodes(*indexes)
    assert wait_until(lambda: all(cluster.send_request(index, "GET", "/-/ready").status for index in indexes), 60)


def signal_table_nodes(cluster: Cluster, signal_number: int) -> None:
    for index in TABLE_NODES:
        cluster.processes[index].send_signal(signal_number)


def interrupt_restore(cluster: Cluster) -> tuple[int, str]:
    """Pause set 0 briefly in the join step, so that the kill falls between the join and adopt steps of the crashed node."""
    with (cluster.directory / f"{GATEWAY_INDEX}.log").open() as log, concurrent.futures.ThreadPoolExecutor() as executor:
        log.read()
        command = executor.submit(cluster.run_command, "restore", "--confirm")
        while not command.done() and "restoring the cluster from copies" not in log.read():
            time.sleep(0.0001)
        signal_table_nodes(cluster, signal.SIGSTOP)
        time.sleep(1)
        cluster.stop_nodes(CRASHED_INDEX, signal_number=signal.SIGKILL)
        signal_table_nodes(cluster, signal.SIGCONT)
        time.sleep(1)
        start_and_wait(cluster, [index for index in cluster.nodes if index not in cluster.processes])
        return command.result()


def check_repeated_restore(is_control: bool) -> bool:
    with Cluster(8, 1, 4, 1, gateway_count=1) as cluster:
        cluster.start_service()
        cluster.put_objects(0, "data", [f"key{number}" for number in range(40)])
        cluster.stop_nodes(*cluster.nodes)
        for index in cluster.storage_nodes:
            shutil.copytree(cluster.get_disks(index)[0], cluster.directory / f"backup{index}")
        cluster.start_nodes(*cluster.nodes)
        for _ in range(MAX_ROUND_COUNT):
            cluster.wait_until_ready()
            assert wait_until(lambda: cluster.send_request(0, "PUT", "/data/later").status == 200, 30)
            cluster.put_objects(0, "data", [f"later{number}" for number in range(20)])
            cluster.stop_nodes(*cluster.nodes)
            for index in cluster.storage_nodes:
                shutil.rmtree(cluster.get_disks(index)[0])
                shutil.copytree(cluster.directory / f"backup{index}", cluster.get_disks(index)[0])
            start_and_wait(cluster, [index for index in cluster.nodes if is_control or index != LATE_INDEX])
            exit_status, output = interrupt_restore(cluster)
            print("first attempt:", exit_status, output[-200:])
            if exit_status != 0:
                break
            cluster.run_command("restore", "--confirm")
        assert exit_status != 0, "no kill fell inside the restore"

        time.sleep(5)
        statuses = [cluster.send_request(0, "PUT", f"/data/new{number}", timeout_seconds=2).status for number in range(10)]
        print("PUTs acknowledged by the restored cluster:", statuses.count(200))
        for _ in range(2):
            exit_status, output = cluster.run_command("restore", "--confirm")
            print("repeated command:", exit_status, output)
            if exit_status == 0:
                return False
        assert "was not restored" in output
        print("listing:", cluster.send_request(0, "GET", "/data").status)
        return True


if __name__ == "__main__":
    run_scenario(check_repeated_restore)
