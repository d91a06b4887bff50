"""After a growth, a gateway that is switched off as "cluster remove" advises keeps the cluster degraded for good.

Deleting its entry, which is the only other remedy, takes the added storage nodes out of service.
--control leaves the growth out, so that the entry is the last one.
"""

import re
import time

from harness.mounted_cluster import Cluster, run_scenario

GATEWAY_INDEX = 4


def is_healthy(cluster: Cluster) -> bool:
    exit_status, output = cluster.run_command("status", "--check", "--wait=15s")
    print(f"status --check: exit status {exit_status}; {output.splitlines()[0]}")
    return exit_status == 0


def delete_gateway_entry(cluster: Cluster) -> None:
    path = cluster.directory / "cluster.toml"
    pattern = rf'\[\[nodes\]\]\nhost = "{re.escape(cluster.get_name(GATEWAY_INDEX))}"\n(\w.*\n)*'
    text, replacement_count = re.subn(pattern, "", path.read_text())
    assert replacement_count == 1
    path.write_text(text)


def check_retirement(is_control: bool) -> bool:
    with Cluster(4, 1, 4, 1, gateway_count=1) as cluster:
        cluster.start_nodes(*cluster.nodes)
        cluster.wait_until_ready()
        cluster.create_bucket("data")
        cluster.put_objects(0, "data", [f"key{number}" for number in range(20)])
        if not is_control:
            cluster.append_nodes(4, 1)
            cluster.check_command("cluster", "add")
            cluster.check_command("cluster", "wait")
        assert is_healthy(cluster)

        print(cluster.run_command("cluster", "remove", cluster.get_name(GATEWAY_INDEX))[1])
        cluster.stop_nodes(GATEWAY_INDEX)
        if is_healthy(cluster):
            return False

        print("deleting the gateway's entry, and restarting all nodes")
        delete_gateway_entry(cluster)
        cluster.stop_nodes(*cluster.storage_nodes)
        for index in cluster.storage_nodes:
            cluster.install_files(index)
        cluster.start_nodes(*cluster.storage_nodes)
        time.sleep(3)
        is_retired = is_healthy(cluster)
        print("listing:", cluster.send_request(0, "GET", "/data").status)
        return not is_retired


if __name__ == "__main__":
    run_scenario(check_retirement)
