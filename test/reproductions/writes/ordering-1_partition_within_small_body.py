"""If a proxy's partition begins within the body of a small PUT, that abandoned PUT replaces a later acknowledged one.

The fault is that of consistency-1: the link to the nodes fails for 2.9 s, and the one to the client for the last 2.6 s.
--control: the partition begins before the request's first packet.
--delete-objects, --complete: the abandoned request is a DeleteObjects, or a CompleteMultipartUpload. --large: its body is streamed.
"""

import base64
import contextlib
import hashlib
import http.client
import re
import subprocess
import sys
import threading
import time

from harness.installed_cluster import Cluster, run_scenario

DIRECT_ADDRESS = "127.254.0.1"
BODY = b"o" * (14_000 if "--large" in sys.argv else 11_000)
CLIENT_TIMEOUT_SECONDS, PARTITION_SECONDS = 2, 2.9
DELIVERED_BYTES = 3500
ROUND_COUNT = 4


def run_nft(commands):
    subprocess.run(["nft", "-f", "-"], input=commands, text=True, check=True)


def limit_proxy_link(cluster):
    """Give the link to the nodes packets of 1,500 bytes and 10 Mbit/s."""
    commands = [
        "ip link set lo mtu 1500 gso_max_segs 1",
        "tc qdisc add dev lo root handle 1: htb",
        "tc class add dev lo parent 1: classid 1:2 htb rate 10mbit quantum 1500",
    ]
    for index in cluster.nodes:
        commands.append(
            f"tc filter add dev lo parent 1: protocol ip u32 match ip dst {cluster.get_name(index)}/32 match ip dport {cluster.port} 0xffff flowid 1:2"
        )
    for command in commands:
        subprocess.run(command.split(), check=True)


def drop_proxy_packets(cluster, indexes, delivered_bytes=0):
    """After delivered_bytes, drop the packets to the S3 ports of indexes, except those of direct clients."""
    servers = ", ".join(cluster.get_name(index) for index in indexes)
    run_nft(
        f"add rule ip test input ip saddr != {DIRECT_ADDRESS} ip daddr {{ {servers} }} tcp dport {cluster.port} quota over {delivered_bytes} bytes drop"
    )


def drop_client_packets(cluster):
    drop_proxy_packets(cluster, ["proxy"])
    run_nft(f"add rule ip test input ip saddr {cluster.get_name('proxy')} tcp sport {cluster.port} drop")


def put_object(cluster, index, key, body):
    return send_write(cluster, index, "PUT", f"/data/{key}", None, body)


def prepare_old_write(cluster, key):
    """Return the method, path, query and body of the request that will be abandoned."""
    path, padding = f"/data/{key}", " " * len(BODY)
    if "--delete-objects" in sys.argv:
        return "POST", "/data", {"delete": ""}, f"<Delete>{padding}<Object><Key>{key}</Key></Object></Delete>".encode()
    if "--complete" not in sys.argv:
        return "PUT", path, None, BODY
    query = {"uploadId": re.search(rb"<UploadId>(\w+)", cluster.send_request(0, "POST", path, {"uploads": ""}).body)[1].decode()}
    etag = cluster.send_request(0, "PUT", path, {**query, "partNumber": 1}, body=b"old").headers["ETag"]
    return (
        "POST",
        path,
        query,
        f"<CompleteMultipartUpload>{padding}<Part><PartNumber>1</PartNumber><ETag>{etag}</ETag></Part></CompleteMultipartUpload>".encode(),
    )


def send_write(cluster, index, method, path, query, body, timeout_seconds=20):
    """Return the status, or 0 after a timeout. The socket is closed in both cases."""
    target, headers = cluster.sign_request(
        index, method, path, query, {"content-md5": base64.b64encode(hashlib.md5(body).digest()).decode()}
    )
    source = None if index == "proxy" else (DIRECT_ADDRESS, 0)
    connection = http.client.HTTPConnection(cluster.get_name(index), cluster.port, timeout_seconds, source)
    with contextlib.closing(connection), contextlib.suppress(TimeoutError):
        connection.request(method, target, body, headers)
        return connection.getresponse().status
    return 0


def run_round(cluster, key, delivered_bytes):
    """Return whether the acknowledged PUT was lost."""
    old_write = prepare_old_write(cluster, key)
    for index in range(40):
        assert put_object(cluster, "proxy", f"warm/{key}/{index}", BODY) == 200
    drop_proxy_packets(cluster, cluster.nodes, delivered_bytes)
    threading.Timer(0.3, drop_client_packets, (cluster,)).start()
    threading.Timer(PARTITION_SECONDS, run_nft, ("flush chain ip test input",)).start()
    old_status = send_write(cluster, "proxy", *old_write, CLIENT_TIMEOUT_SECONDS)
    assert put_object(cluster, 1, key, b"new") == 200
    time.sleep(5)
    response = cluster.send_request(2, "GET", f"/data/{key}")
    assert response.status in (200, 404)
    print(f"{key}: {old_status=}; after the acknowledged PUT of b'new', GET returns {response.body[:8]}")
    return response.body != b"new"


def check_write_order(is_control):
    run_nft("add table ip test\nadd chain ip test input { type filter hook input priority 0; }")
    with Cluster(4, 1, 4, 1) as cluster:
        limit_proxy_link(cluster)
        cluster.start_service()
        cluster.start_proxy()
        return sum(run_round(cluster, f"key{index}", 0 if is_control else DELIVERED_BYTES) for index in range(ROUND_COUNT)) > 0


run_scenario(check_write_order)
