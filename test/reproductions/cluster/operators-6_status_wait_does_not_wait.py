"""The command "status --check --wait" exits at once if no node listens yet, as directly after "systemctl start" (Type=exec).

--control starts the command after the first node listens.
"""

import concurrent.futures
import time

from harness.installed_cluster import Cluster, run_scenario, wait_until


def check_wait(is_control: bool) -> bool:
    with Cluster(4, 1, 4, 1) as cluster, concurrent.futures.ThreadPoolExecutor() as executor:
        cluster.start_service()
        cluster.stop_nodes(*cluster.nodes)
        if is_control:
            cluster.start_nodes(0)
            assert wait_until(lambda: cluster.send_request(0, "GET", "/-/ready").status != 0, 30)
        command = executor.submit(cluster.run_command, "status", "--check", "--wait=60s")
        time.sleep(4)
        cluster.start_nodes(*[index for index in cluster.nodes if index not in cluster.processes])
        cluster.wait_until_ready(timeout_seconds=40)
        exit_status, output = command.result()
        print(f"exit status {exit_status}: {output.splitlines()[0]}")
        return exit_status != 0


if __name__ == "__main__":
    run_scenario(check_wait)
