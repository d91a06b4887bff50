"""Two of four drives (3+1) are rolled back to snapshots. Node 2 was down since before those, and node 3 is down afterwards.
The cache directories of the two nodes are lost. A read must fail or be current. --control keeps those directories."""

import shutil
import signal
import time

from harness.installed_cluster import Cluster, run_scenario, wait_until


def describe_objects(cluster):
    responses = {key: cluster.send_request(0, "GET", f"/data/{key}") for key in ("overwritten", "deleted", "created")}
    return {key: response.body if response.status == 200 else response.status for key, response in responses.items()}


def run_rollback(is_control):
    with Cluster(node_count=4, disk_count=1, set_size=4, parity=1) as cluster:
        cluster.start_service()
        cluster.put_objects(0, "data", ["overwritten", "deleted"])
        time.sleep(3)
        cluster.stop_nodes(2)
        time.sleep(3)
        restored = [0, 1]
        for index in restored:
            cluster.processes[index].send_signal(signal.SIGSTOP)
            shutil.copytree(
                cluster.get_disks(index)[0], cluster.directory / f"snapshot{index}", ignore=shutil.ignore_patterns("created-*")
            )  # A block snapshot is no recognizable copy.
            cluster.processes[index].send_signal(signal.SIGCONT)
        for key in ("overwritten", "created"):
            assert cluster.send_request(0, "PUT", f"/data/{key}", body=b"new").status == 200
        assert cluster.send_request(0, "DELETE", "/data/deleted").status == 204
        expected = describe_objects(cluster)
        time.sleep(5)
        cluster.stop_nodes(0, 1, 3)
        for index in restored:
            if not is_control:
                cluster.empty_directory(cluster.get_path(index, "cache"))
            shutil.rmtree(cluster.get_disks(index)[0])
            shutil.copytree(cluster.directory / f"snapshot{index}", cluster.get_disks(index)[0])
        cluster.start_nodes(0, 1, 2)
        is_ready = wait_until(lambda: cluster.send_request(0, "GET", "/-/ready").status == 200, 15)
        observed = describe_objects(cluster)
        print(f"{expected=}\n{is_ready=} {observed=}")
        print("PUT:", cluster.send_request(0, "PUT", "/data/later", body=b"later").status)
        cluster.start_nodes(3)
        time.sleep(15)
        print(
            "after node 3 returns:",
            describe_objects(cluster),
            cluster.send_request(0, "GET", "/data/later").status,
            [cluster.send_request(index, "GET", "/-/ready")[:2] for index in cluster.nodes],
        )
        return any(value not in (503, expected[key]) for key, value in observed.items())


run_scenario(run_rollback)
