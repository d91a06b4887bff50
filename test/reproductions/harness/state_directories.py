"""Steps that copy disks and revoke access keys, for the scripts about state directories."""

import json
import subprocess
import time

from harness.mounted_cluster import wait_until


def start_service(cluster):
    cluster.start_nodes(*cluster.nodes)
    cluster.wait_until_ready()
    cluster.create_bucket("data")
    cluster.put_objects(0, "data", ["key"])


def add_key(cluster):
    created = json.loads(cluster.check_command("key", "add", "--read-write", "data", "--json"))
    return created["access_key"], created["secret_key"]


def install_cluster_file(cluster, text, first_host=1):
    """Give every machine text as its cluster file, with hosts whose last bytes start at first_host."""
    (cluster.directory / "cluster.toml").write_text(text.replace("{1..4}", f"{{{first_host}..{first_host + 3}}}"))
    cluster.get_name = lambda index: f"{cluster.subnet}.{first_host + index}"
    for index in cluster.nodes:
        cluster.install_files(index)


def copy_disks(cluster, source_name, target_name):
    for index in cluster.storage_nodes:
        cluster.mount_drive(cluster.get_path(index, target_name))
        subprocess.run(["cp", "-a", f"{cluster.get_path(index, source_name)}/.", cluster.get_path(index, target_name)], check=True)


def confirm_restore(cluster) -> None:
    """Start the nodes on their copied disks. The keys stay enabled, so only the state directories keep a revocation."""
    cluster.start_nodes(*cluster.nodes)
    assert wait_until(lambda: cluster.run_command("restore", "--confirm", "--keep-access-keys")[0] == 0, 60)
    cluster.check_command("status", "--check", "--wait", "60s")


def start_until_healthy(cluster):
    cluster.start_nodes(*cluster.nodes)
    cluster.check_command("status", "--check", "--wait", "60s")


def revoke_and_stop(cluster, key):
    cluster.check_command("key", "revoke", key[0])
    time.sleep(6)
    assert [cluster.send_request(index, "GET", "/data/key", key=key).status for index in cluster.nodes] == [403] * len(cluster.nodes)
    cluster.stop_nodes(*cluster.nodes)


def print_state(cluster, label, index=0):
    print(label, {path.name: sorted(entry.name[:16] for entry in path.iterdir()) for path in cluster.get_path(index, "state").iterdir()})


def wait_for_readiness(cluster, nodes, timeout_seconds):
    return wait_until(lambda: all(cluster.send_request(index, "GET", "/-/ready").status == 200 for index in nodes), timeout_seconds)


def print_log_tail(cluster, index, line_count=3):
    print("\n".join(line[:600] for line in (cluster.directory / f"{index}.log").read_text().splitlines()[-line_count:]))
