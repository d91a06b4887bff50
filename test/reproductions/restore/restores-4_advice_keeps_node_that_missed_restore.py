""""restore" advises to empty the nodes of the restored cluster, and to keep the one node that has missed the restore.

That node is frozen during the restore. Clients write, the other nodes reboot, and one of them stays down. With --control it boots too.
"""

import shutil
import signal
import time

from harness.installed_cluster import wait_until
from harness.operated_cluster import IS_CONTROL, OperatedCluster, run_reproduction

RESTORED_NODES, FROZEN_NODE = [0, 1, 2], 3


def check_advice() -> tuple[bool, str]:
    with OperatedCluster(4, 1, 4, 1) as cluster:
        cluster.start_service()
        cluster.stop_nodes(*cluster.nodes)
        for index in RESTORED_NODES:
            shutil.copytree(cluster.get_disks(index)[0], cluster.directory / f"backup{index}")
        cluster.start_nodes(*cluster.nodes)
        cluster.wait_until_healthy()

        cluster.processes[FROZEN_NODE].send_signal(signal.SIGSTOP)
        cluster.stop_nodes(*RESTORED_NODES)
        for index in RESTORED_NODES:
            shutil.rmtree(cluster.get_disks(index)[0])
            shutil.copytree(cluster.directory / f"backup{index}", cluster.get_disks(index)[0])
        cluster.start_nodes(*RESTORED_NODES)
        time.sleep(2)
        cluster.run_checked("restore", "--confirm")
        assert wait_until(lambda: cluster.send_request(0, "PUT", "/data/after-restore", body=b"1").status == 200, 30)

        cluster.kill_nodes(*RESTORED_NODES)
        cluster.processes[FROZEN_NODE].send_signal(signal.SIGCONT)
        cluster.start_nodes(*(RESTORED_NODES if IS_CONTROL else RESTORED_NODES[:2]))
        time.sleep(8)
        exit_status, output = cluster.run_command("restore", "--confirm")
        assert exit_status != 0, output
        return f"in service without {cluster.get_name(0)}" in output, output


run_reproduction(check_advice)
