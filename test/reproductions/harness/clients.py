"""Environments of the real S3 clients, and faults, for an isolated_cluster.Cluster that serves plain HTTP."""

import os
import re
import signal
import subprocess
import sys
import urllib.parse

from harness.isolated_cluster import wait_until

IS_DIRECT = "--direct" in sys.argv


def get_client_environment(cluster, endpoint):
    access_key, secret_key = cluster.root_key
    host = endpoint.removeprefix("http://")
    return cluster.get_environment(
        AWS_ENDPOINT_URL=endpoint,
        S3_ENDPOINT_URL=endpoint,
        MC_HOST_store=f"http://{access_key}:{secret_key}@{host}",
        MC_UPDATE="off",
        HTS_S3_HOST=host,
        HTS_S3_ADDRESS_STYLE="path",
        AWS_DEFAULT_REGION="us-east-1",
        LC_ALL="C.UTF-8",
        GOMAXPROCS="2",
    )


def start_client(cluster, endpoint, command, **options):
    options = {"stdin": subprocess.DEVNULL, "stdout": subprocess.PIPE, "stderr": subprocess.PIPE, **options}
    process = subprocess.Popen(command, env=get_client_environment(cluster, endpoint), cwd=cluster.directory, **options)
    cluster.processes.append(process)
    return process


def list_keys(cluster, bucket, endpoint):
    """Return the keys of the first page."""
    response = cluster.send_request(endpoint, "GET", f"/{bucket}", {"list-type": "2", "encoding-type": "url"})
    assert response.status == 200, response
    return [urllib.parse.unquote(key) for key in re.findall(r"<Key>([^<]*)</Key>", response.body.decode())]


def kill_node(node):
    os.kill(node["pid"], signal.SIGKILL)


def restart_nodes(cluster, nodes):
    """Start killed nodes, and wait until all nodes are ready."""
    for node in nodes:
        node["pid"] = cluster.start_process(node["command"], node["name"]).pid
    wait_until(lambda: all(is_ready(cluster, endpoint) for endpoint in cluster.endpoints), 90)


def is_ready(cluster, endpoint):
    connection = cluster.open_connection(endpoint, 5)
    try:
        connection.request("GET", "/-/ready")
        return connection.getresponse().status == 200
    except OSError:
        return False
    finally:
        connection.close()


def find_sending_node(cluster, min_received_bytes):
    """Return a node of which one connection has delivered min_received_bytes and has more to send, or None."""
    for node in cluster.info["nodes"]:
        port = node["endpoint"].rpartition(":")[2]
        output = subprocess.check_output(["ss", "-tinHO", "state", "established", f"sport = :{port}"], text=True)
        for line in output.splitlines():
            acknowledged = re.search(r"bytes_acked:(\d+)", line)
            if acknowledged and int(acknowledged[1]) >= min_received_bytes and int(line.split()[1]) > 0:
                return node
    return None


def cut_page(cluster):
    """Kill the node that sends a page. With --direct, reset its established connections instead."""
    if not IS_DIRECT:
        kill_node(find_sending_node(cluster, 80_000))
        return
    port = cluster.endpoints[0].rpartition(":")[2]
    peer_ports = re.findall(
        r":(\d+)\s*$", subprocess.check_output(["ss", "-tnH", "state", "established", f"sport = :{port}"], text=True), re.MULTILINE
    )
    rules = "add table ip cut; add chain ip cut input { type filter hook input priority 0; }\n"
    rules += f"add rule ip cut input tcp sport {{ {', '.join(peer_ports)} }} tcp dport {port} reject with tcp reset"
    subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)
