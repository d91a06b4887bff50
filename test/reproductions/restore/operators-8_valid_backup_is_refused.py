"""A backup of one stop of all nodes is refused if the nodes of one set had missed the cluster's last start.

After a power failure only the nodes of set 0 boot. The operator stops them, copies all disks, and later restores that backup.
--control lets the other nodes boot too.
"""

import shutil
import signal

from harness.installed_cluster import Cluster, run_scenario, wait_until

KEYS = [f"key{number}" for number in range(40)]
TABLE_NODES = list(range(4))


def check_restore(is_control: bool) -> bool:
    with Cluster(8, 1, 4, 1) as cluster:
        cluster.start_service()
        cluster.put_objects(0, "data", KEYS)
        cluster.stop_nodes(*cluster.nodes, signal_number=signal.SIGKILL)
        cluster.start_nodes(*(cluster.nodes if is_control else TABLE_NODES))
        cluster.wait_until_ready()

        cluster.stop_nodes(*list(cluster.processes))
        for index in cluster.nodes:
            shutil.copytree(cluster.get_disks(index)[0], cluster.directory / f"backup{index}")
        cluster.start_nodes(*cluster.nodes)
        cluster.wait_until_ready()
        assert wait_until(lambda: cluster.send_request(0, "GET", "/data").status == 200, 30)

        cluster.stop_nodes(*cluster.nodes)
        for index in cluster.nodes:
            shutil.rmtree(cluster.get_disks(index)[0])
            shutil.copytree(cluster.directory / f"backup{index}", cluster.get_disks(index)[0])
        cluster.start_nodes(*cluster.nodes)
        exit_status, output = cluster.run_command("restore", "--confirm")
        print("restore --confirm:", exit_status, output)
        # The disks cannot prove that this is one stop, so the refusal must name a flag that succeeds.
        if exit_status != 0 and "add --assume-one-stop" in output:
            assert not is_control, "a backup of sets that all ran last time must need no flag"
            exit_status, output = cluster.run_command("restore", "--confirm", "--assume-one-stop")
            print("with --assume-one-stop:", exit_status, output)
        return exit_status != 0 or cluster.list_keys(0, "data") != sorted(KEYS)


if __name__ == "__main__":
    run_scenario(check_restore)
