"""Nodes run as nobody on ext4 loop devices, and the superuser fills each drive, reserved blocks included. Deletes and listings must work.
--control omits the filler. It needs root."""

import collections
import contextlib
import http.client
import os
import re
import shutil
import subprocess
import time

from harness.installed_cluster import Cluster, map_parallel, run_scenario

SIZE_MIB, OBJECT_COUNT, KEY_SIZE = 256, 40_000, 400


class UnprivilegedCluster(Cluster):
    def start_process(self, index, arguments, environment=None):
        with (self.directory / f"{index}.log").open("ab") as log:
            self.processes[index] = subprocess.Popen(
                [self.binary, *arguments], stdout=log, stderr=log, user=65534, group=65534, extra_groups=[]
            )


@contextlib.contextmanager
def mount_drives(cluster, size_mib):
    paths = [cluster.get_disks(index)[0] for index in cluster.storage_nodes]
    try:
        for path in paths:
            saved_path, image_path = path.rename(path.with_name("saved")), path.with_name("image")
            path.mkdir()
            subprocess.run(["mkfs.ext4", "-q", "-b", "4096", "-m", "5", image_path, f"{size_mib}M"], check=True, stdout=subprocess.DEVNULL)
            subprocess.run(["mount", "-o", "loop", image_path, path], check=True)
            shutil.copytree(saved_path, path, dirs_exist_ok=True)
        subprocess.run(["chown", "-R", "65534:65534", cluster.directory], check=True)
        yield paths
    finally:
        for path in paths:
            subprocess.run(["umount", "--lazy", path])


def put_until_full(cluster, client_index):
    keys = []
    with contextlib.closing(http.client.HTTPConnection(cluster.get_name(client_index % 4), cluster.port, timeout=60)) as connection:
        while len(keys) < OBJECT_COUNT // 16:
            key = os.urandom(KEY_SIZE // 2).hex()
            target, headers = cluster.sign_request(client_index % 4, "PUT", f"/data/{key}")
            connection.request("PUT", target, b"x", headers)
            with connection.getresponse() as response:
                response.read()
            if response.status != 200:
                break
            keys.append(key)
    return keys


def describe_space(paths):
    return f"free KiB {[shutil.disk_usage(path).free >> 10 for path in paths]}"


def run_deletes(is_control):
    with UnprivilegedCluster(node_count=4, disk_count=1, set_size=4, parity=1) as cluster, mount_drives(cluster, SIZE_MIB) as paths:
        cluster.start_service()
        keys = sum(map_parallel(lambda index: put_until_full(cluster, index), range(16), 16), [])
        time.sleep(3)
        print(len(keys), "objects;", describe_space(paths))
        if not is_control:
            for path in paths:
                subprocess.run(["dd", "if=/dev/zero", f"of={path}/lost+found/filler", "bs=64K", "conv=fsync"], stderr=subprocess.DEVNULL)
        failed_count = 0
        for offset in range(0, len(keys), 500):
            start = time.monotonic()
            document = "<Delete>" + "".join(f"<Object><Key>{key}</Key></Object>" for key in keys[offset : offset + 500]) + "</Delete>"
            response = cluster.send_request(0, "POST", "/data", {"delete": ""}, body=document.encode(), timeout_seconds=90)
            codes = collections.Counter(re.findall(r"<Code>(\w+)<", response.body.decode()))
            if codes or response.status != 200:
                print(
                    f"after {offset} deletes: {response.status} {dict(codes)} in {time.monotonic() - start:.0f} s;", describe_space(paths)
                )
                failed_count += 1
                break
        start = time.monotonic()
        delete_status = cluster.send_request(1, "DELETE", f"/data/{keys[-1]}").status
        print(f"DELETE={delete_status} in {time.monotonic() - start:.0f} s")
        listing, get_status = (
            cluster.send_request(1, "GET", "/data", {"list-type": "2"}),
            cluster.send_request(1, "GET", f"/data/{keys[-2]}").status,
        )
        try:
            print("full pass:", len(cluster.list_keys(1, "data")))
        except AssertionError as error:
            print("full pass failed", str(error)[:100])
            failed_count += 1
        print(f"LIST={listing.status} GET={get_status}", describe_space(paths), cluster.run_command("status")[1], sep="\n")
        return failed_count > 0 or delete_status != 204 or listing.status != 200


run_scenario(run_deletes)
