"""Steps that replace the machine of a node, for a mounted_cluster.Cluster."""

import collections
import signal
import subprocess

from harness.mounted_cluster import map_parallel, wait_until

KEYS = [f"key{number:02}" for number in range(40)]


def start_service(cluster):
    cluster.start_nodes(*cluster.nodes)
    cluster.wait_until_ready()
    cluster.create_bucket("data")
    cluster.put_objects(0, "data", KEYS)


def count_statuses(cluster, index, method):
    def send_request(key):
        return cluster.send_request(index, method, f"/data/{key}", body=key.encode() if method == "PUT" else b"", timeout_seconds=12).status

    return dict(collections.Counter(map_parallel(send_request, KEYS, len(KEYS))))


def wait_for_readiness(cluster, nodes, timeout_seconds):
    return wait_until(lambda: all(cluster.send_request(index, "GET", "/-/ready").status == 200 for index in nodes), timeout_seconds)


def restart_with_file(cluster, text, nodes):
    cluster.stop_nodes(*list(cluster.processes))
    (cluster.directory / "cluster.toml").write_text(text)
    for index in nodes:
        cluster.install_files(index)
    cluster.start_nodes(*nodes)


def print_log_tail(cluster, index, line_count=3):
    print("\n".join(line[:600] for line in (cluster.directory / f"{index}.log").read_text().splitlines()[-line_count:]))


def interrupt_recovery(cluster, observer, arguments):
    """Send SIGINT to `recover` once the table of observer is tentative."""
    with subprocess.Popen([cluster.binary, "recover", *arguments, "--cluster", cluster.directory / "cluster.toml"]) as process:
        while process.poll() is None and not cluster.get_table(observer).get("tentative"):
            pass
        process.send_signal(signal.SIGINT)
    print("interrupted:", process.returncode, "tentative:", cluster.get_table(observer).get("tentative"))
