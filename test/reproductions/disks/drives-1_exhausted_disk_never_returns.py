#!/usr/bin/env python3
"""One drive of a 3+1 set is smaller than the others, and records fill it. Then every object is deleted.

The disk must free the space and become ready. --control stops writing as soon as the drive counts as full.
"""

import base64
import hashlib
import os
import shutil
import subprocess
import sys
import time

from harness.single_set_cluster import IS_CONTROL, map_parallel, open_cluster, require_condition, wait_until


def mount_small_drive(cluster):
    path = cluster.disk_paths[0]
    saved_path = path.rename(path.with_name("saved"))
    path.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=64m", "none", path], check=True)
    cluster.mount_points.append(path)
    subprocess.run(["cp", "-a", f"{saved_path}/.", path], check=True)
    return path


def put_objects(cluster, keys, body):
    statuses = set(map_parallel(lambda key: cluster.send_request(3, "PUT", f"/data/{key}", body).status, keys))
    require_condition(statuses == {200}, f"PUT statuses are {statuses}")
    return keys


def delete_objects(cluster, keys):
    for start in range(0, len(keys), 1000):
        entries = "".join(f"<Object><Key>{key}</Key></Object>" for key in keys[start : start + 1000])
        body = f"<Delete><Quiet>true</Quiet>{entries}</Delete>".encode()
        headers = {"content-md5": base64.b64encode(hashlib.md5(body).digest()).decode()}
        response = cluster.send_request(3, "POST", "/data", body, {"delete": ""}, headers)
        require_condition(response.status == 200 and b"<Error>" not in response.body, f"DeleteObjects: {response.body[:300]}")


def generate_keys(count):
    return [os.urandom(500).hex() for _ in range(count)]


with open_cluster("--maintenance-purge-interval=10s") as cluster:
    drive_path = mount_small_drive(cluster)
    cluster.start_service()
    keys = put_objects(cluster, [f"large-{index}" for index in range(100)], os.urandom(1 << 20))
    while "full" not in cluster.get_disks()[0].get("detail", ""):
        keys += put_objects(cluster, generate_keys(1000), b"x")
    if not IS_CONTROL:
        keys += put_objects(cluster, generate_keys(20000), b"x")
        time.sleep(40)
    delete_objects(cluster, keys)
    is_ready = wait_until(cluster.is_ready, 90)
    if not is_ready:
        cluster.stop_nodes(0)
        cluster.start_nodes(0)
        print("is_ready after a restart:", wait_until(cluster.is_ready, 20))
    disk = cluster.get_disks()[0]
    shard_file_count = len(list(drive_path.glob("shardwalk-shards/*/*")))
    print(
        f"{is_ready=} {shard_file_count=} free_bytes={shutil.disk_usage(drive_path).free} {disk['state']}: {disk.get('detail', '')[:300]}"
    )
    cluster.stop_nodes(1)
    print("listing status with one other node stopped:", cluster.send_request(3, "GET", "/data", query={"list-type": "2"}).status)
    cluster.start_nodes(1)
    if not is_ready:
        time.sleep(5)
        print("disk replace:", cluster.run_command("disk", "replace", "node0", drive_path).stdout)
        print("is_ready after disk replace:", wait_until(cluster.is_ready, 40), cluster.get_disks()[0].get("detail", "")[:300])
    sys.exit(0 if is_ready else 1)
