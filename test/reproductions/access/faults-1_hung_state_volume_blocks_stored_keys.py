"""A hung state volume makes a running node block every request of a stored access key after any key is added.

The node stays ready and available, and the root key works. --control does not freeze the volume.
"""

import json
import pathlib
import subprocess
import time

from harness.mounted_cluster import Cluster, run_scenario

OBSERVATION_SECONDS = 30


def add_key(cluster: Cluster) -> tuple[str, str]:
    created = json.loads(cluster.check_command("key", "add", "--read-write", "data", "--json", machine=1))
    return created["access_key"], created["secret_key"]


def mount_volume(path: pathlib.Path) -> None:
    path.mkdir(exist_ok=True)
    image_path = f"{path}.img"
    subprocess.run(["truncate", "-s", "64M", image_path], check=True)
    subprocess.run(["mkfs.ext4", "-q", image_path], check=True)
    subprocess.run(["mount", "-o", "loop", image_path, path], check=True)


def check_stored_keys(is_control: bool) -> bool:
    with Cluster(4, 1, 4, 1, formats_nodes=False) as cluster:
        state_path = cluster.get_path(3, "state")
        mount_volume(state_path)
        for index in cluster.nodes:
            assert cluster.format_node(index)[0] == 0
        cluster.start_nodes(*cluster.nodes)
        cluster.wait_until_ready()
        cluster.create_bucket("data")
        cluster.put_objects(0, "data", ["object"])
        job_key = add_key(cluster)
        assert cluster.send_request(3, "GET", "/data/object", key=job_key).status == 200
        if not is_control:
            subprocess.run(["fsfreeze", "--freeze", state_path], check=True)
        try:
            time.sleep(6)
            assert cluster.send_request(3, "GET", "/data/object", key=job_key).status == 200, "the freeze alone stopped the node"
            add_key(cluster)
            cluster.send_request(3, "GET", "/data/object", key=job_key, timeout_seconds=5)
            time.sleep(6)
            start_time = time.monotonic()
            response = cluster.send_request(3, "GET", "/data/object", key=job_key, timeout_seconds=OBSERVATION_SECONDS)
            print(f"stored key on node 3: {response.status} {response.body[:200]!r} after {time.monotonic() - start_time:.1f} s")
            for path in ("/data/object", "/-/ready", "/-/available"):
                print(f"root key on node 3, {path}: {cluster.send_request(3, 'GET', path).status}")
            print("status --check:", cluster.run_command("status", "--check")[0])
            assert cluster.send_request(0, "GET", "/data/object", key=job_key).status == 200
        finally:
            if not is_control:
                subprocess.run(["fsfreeze", "--unfreeze", state_path], check=True)
        print("stored key after the thaw:", cluster.send_request(3, "GET", "/data/object", key=job_key).status)
        return response.status != 200


run_scenario(check_stored_keys)
