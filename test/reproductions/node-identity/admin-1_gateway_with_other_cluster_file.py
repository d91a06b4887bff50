"""A gateway has the cluster's secrets file, but a cluster file from a second run of the same "init" command.

--control gives it the cluster's own cluster file.
"""

import collections
import shutil

from harness.mounted_cluster import Cluster, run_scenario, wait_until

GATEWAY = 4


def count_get_statuses(cluster, index, keys):
    return collections.Counter(cluster.send_request(index, "GET", f"/data/{key}").status for key in keys)


def run_gateway(is_control):
    with Cluster(node_count=4, disk_count=2, set_size=4, parity=1, gateway_count=1) as cluster:
        if not is_control:
            shutil.rmtree(cluster.get_path(GATEWAY))
            cluster.check_command(
                "init",
                f"--hosts={cluster.subnet}.{{1..4}}",
                f"--gateways={cluster.get_name(GATEWAY)}",
                f"--disks={cluster.directory}/disk{{1..2}}",
                f"--cache-dir={cluster.get_path(GATEWAY, 'cache')}",
                "--set-size=4",
                f"--base-port={cluster.port}",
                "--plain-http",
                machine=GATEWAY,
            )
            shutil.copy(cluster.directory / "secrets.toml", cluster.get_path(GATEWAY))
        cluster.start_nodes(*cluster.storage_nodes)
        cluster.wait_until_ready()
        cluster.create_bucket("data")
        old_keys = [f"old{number}" for number in range(100)]
        cluster.put_objects(0, "data", old_keys)
        cluster.start_nodes(GATEWAY)
        if not wait_until(lambda: cluster.send_request(GATEWAY, "PUT", "/data").status == 200, 10):
            assert not is_control
            print("the gateway does not serve")
            return False
        old_statuses = count_get_statuses(cluster, GATEWAY, old_keys)
        new_keys = [f"new{number}" for number in range(100)]
        cluster.put_objects(GATEWAY, "data", new_keys)
        new_statuses = count_get_statuses(cluster, 0, new_keys)
        print("GETs of existing objects on the gateway:", dict(old_statuses))
        print("GETs of the gateway's acknowledged PUTs on node 0:", dict(new_statuses))
        print("exit status of status --check:", cluster.run_command("status", "--check")[0])
        return 404 in old_statuses + new_statuses


run_scenario(run_gateway)
