"""A backup is restored onto other machines with the original's host names, and its bucket is emptied. The original must keep its objects.

listen_host stands in for the other machines. One node of the original is stopped. --control does not start the copy.
"""

import collections
import copy
import shutil
import subprocess

from harness.mounted_cluster import Cluster, map_parallel, run_scenario, wait_until

KEYS = [f"key{number:03}" for number in range(50)]


def count_statuses(cluster, index, method):
    responses = map_parallel(lambda key: cluster.send_request(index, method, f"/data/{key}", timeout_seconds=15), KEYS, len(KEYS))
    return dict(collections.Counter(response.status for response in responses))


def copy_cluster(original):
    restored = copy.copy(original)
    restored.directory, restored.subnet, restored.processes = original.directory / "restored", "127.251.0", {}
    restored.directory.mkdir()
    for name in ("cluster.toml", "secrets.toml"):
        shutil.copy(original.directory / name, restored.directory)
    for index in restored.nodes:
        restored.install_files(index)
        path = restored.get_path(index, "cluster.toml")
        path.write_text(path.read_text().replace("\n[[nodes]]\n", f'\n[[nodes]]\nlisten_host = "{restored.get_name(index)}"\n'))
        shutil.copytree(original.get_disks(index)[0], restored.get_disks(index)[0])
    return restored


def check_drill(is_control):
    with Cluster(node_count=4, disk_count=1, set_size=4, parity=1) as original:
        original.start_nodes(*original.nodes)
        original.wait_until_ready()
        original.create_bucket("data")
        original.put_objects(0, "data", KEYS)
        original.stop_nodes(*original.nodes)
        with copy_cluster(original) as restored:
            original.start_nodes(*original.nodes)
            original.wait_until_ready()
            original.stop_nodes(3)
            # Every call now comes from the stopped node's IP address, as if the copy ran in containers on its machine.
            route = ["local", "127.0.0.0/8", "dev", "lo", "table", "local", "src", original.get_name(3)]
            subprocess.run(["ip", "address", "add", f"{original.get_name(3)}/32", "dev", "lo"], check=True)
            subprocess.run(["ip", "route", "replace", *route], check=True)
            if not is_control:
                for index in restored.nodes:
                    cluster_file = restored.get_path(index, "cluster.toml")
                    restored.start_process(
                        index, ["server", "--cluster", cluster_file, "--node", original.get_name(index), "--runtime-max-procs=2"]
                    )
                wait_until(lambda: restored.send_request(3, "GET", "/-/available").status == 200, 10)
                # With the original's host names in the cluster file, the command would reach the original.
                endpoint = f"http://{restored.get_name(3)}:{restored.port}"
                credentials = dict(zip(("AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY"), restored.root_key))
                subprocess.run([restored.binary, "restore", "--confirm", "--endpoints", endpoint], env=credentials, check=False)
                for index in (3, 0):
                    statuses = count_statuses(restored, index, "DELETE")
                    print(f"DELETE on node {index} of the copy: {statuses}")
                    assert 0 not in statuses
        statuses = count_statuses(original, 0, "GET")
        print("GET on the original:", statuses)
        return statuses != {200: len(KEYS)}


run_scenario(check_drill)
