"""Objects of 128 KiB and then records exhaust the small drive of a 3+1 set. Then those objects, half of the drive, are deleted.

The disk must free their space and become ready. --control stores the same bytes as objects of 1 MiB. It takes about 4 minutes.
"""

import base64
import hashlib
import os
import shutil
import subprocess
import sys
import time

from harness.single_set_cluster import (
    IS_CONTROL,
    map_parallel,
    open_cluster,
    require_condition,
    wait_until,
)


def mount_small_drive(cluster):
    path = cluster.disk_paths[0]
    saved_path = path.rename(path.with_name("saved"))
    path.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=64m", "none", path], check=True)
    cluster.mount_points.append(path)
    subprocess.run(["cp", "-a", f"{saved_path}/.", path], check=True)
    return path


def put_objects(cluster, keys, body):
    statuses = set(
        map_parallel(
            lambda key: cluster.send_request(3, "PUT", f"/data/{key}", body).status,
            keys,
        )
    )
    require_condition(statuses == {200}, f"PUT statuses are {statuses}")
    return keys


def delete_objects(cluster, keys):
    for start in range(0, len(keys), 1000):
        entries = "".join(f"<Object><Key>{key}</Key></Object>" for key in keys[start : start + 1000])
        body = f"<Delete><Quiet>true</Quiet>{entries}</Delete>".encode()
        headers = {"content-md5": base64.b64encode(hashlib.md5(body).digest()).decode()}
        response = cluster.send_request(3, "POST", "/data", body, {"delete": ""}, headers)
        require_condition(
            response.status == 200 and b"<Error>" not in response.body,
            f"DeleteObjects: {response.body[:300]}",
        )


def generate_keys(count):
    return [os.urandom(500).hex() for _ in range(count)]


with open_cluster("--maintenance-purge-interval=10s") as cluster:
    drive_path = mount_small_drive(cluster)
    cluster.start_service()
    body = os.urandom(1 << 20 if IS_CONTROL else 128 << 10)
    data_keys, record_keys = (
        put_objects(
            cluster,
            [f"data-{index}" for index in range((100 << 20) // len(body))],
            body,
        ),
        [],
    )
    while "full" not in cluster.get_disks()[0].get("detail", ""):
        record_keys += put_objects(cluster, generate_keys(1000), b"x")
    record_keys += put_objects(cluster, generate_keys(20000), b"x")
    time.sleep(40)
    print(f"record_count={len(record_keys)}", cluster.get_disks()[0], flush=True)
    require_condition(not cluster.is_ready(), "the disk is not exhausted")
    delete_objects(cluster, data_keys)
    is_ready = wait_until(cluster.is_ready, 100)
    print(
        f"{is_ready=} free_bytes={shutil.disk_usage(drive_path).free}",
        cluster.get_disks()[0],
        flush=True,
    )
    subprocess.run(["du", "-k", "--max-depth=1", drive_path], check=False)
    cluster.stop_nodes(1)
    print(
        "listing status with one other node stopped:",
        cluster.send_request(3, "GET", "/data", query={"list-type": "2"}).status,
    )
    sys.exit(0 if is_ready else 1)
