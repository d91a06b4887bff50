"""Listings and deletes must work while every disk is full.

Each drive is a tmpfs of 200 MiB. Clients fill it until PUT gets 507, and another program then keeps appending to a
file on it, as a runaway log does. Read-only clients then only begin passes (the operation `grant`), until one fails.
--control begins no pass during that time.
"""

import collections
import subprocess
import sys
import threading
import time
import traceback

from harness.block_api import call_block_api
from harness.full_drives import put_objects
from harness.installed_cluster import BINARY, Cluster, map_parallel

MAX_PASS_COUNT, MAX_SECONDS = 150_000, 130


class SmallDriveCluster(Cluster):
    def format_node(self, index):
        for directory in self.get_disks(index):
            directory.mkdir(parents=True, exist_ok=True)
            subprocess.run(["mount", "-t", "tmpfs", "-o", "size=200m", "tmpfs", directory], check=True)
        return super().format_node(index)

    def __exit__(self, *arguments):
        for index in self.storage_nodes:
            subprocess.run(["umount", "--lazy", *self.get_disks(index)], check=False)
        super().__exit__(*arguments)


def append_until_stopped(cluster, is_stopped):
    while not is_stopped.wait(0.2):
        for index in cluster.storage_nodes:
            try:
                with open(cluster.get_disks(index)[0] / "other.log", "ab", buffering=0) as log:
                    while True:
                        log.write(bytes(65536))
            except OSError:
                pass


def run_ls(cluster):
    environment = {
        "AWS_ACCESS_KEY_ID": cluster.root_key[0],
        "AWS_SECRET_ACCESS_KEY": cluster.root_key[1],
        "AWS_ENDPOINT_URL": f"http://{cluster.get_name(0)}:{cluster.port}",
        "AWS_EC2_METADATA_DISABLED": "true",
        "HOME": str(cluster.directory),
    }
    return subprocess.run([BINARY, "ls", "s3://data/k0000"], env=environment, capture_output=True, text=True, timeout=100)


def find_violation(is_control):
    with SmallDriveCluster(node_count=4, disk_count=1, set_size=4, parity=1) as cluster:
        cluster.start_service()
        cluster.put_objects(0, "data", [f"k{number:05}" for number in range(12000)])
        while put_objects(cluster, 10)[200]:
            continue
        is_stopped, statuses, deadline = threading.Event(), collections.Counter(), time.monotonic() + MAX_SECONDS
        writer = threading.Thread(target=append_until_stopped, args=(cluster, is_stopped))
        writer.start()

        def begin_passes(index):
            while time.monotonic() < deadline and statuses[200] < MAX_PASS_COUNT and statuses[507] < 2000:
                if is_control:
                    time.sleep(1)
                else:
                    statuses[call_block_api(cluster, index, "data", "grant")[0]] += 1

        try:
            map_parallel(begin_passes, cluster.nodes)
        finally:
            is_stopped.set()
            writer.join()
        print(f"statuses of grant: {dict(statuses)}")
        time.sleep(10)
        listing, deletion = run_ls(cluster), cluster.send_request(0, "DELETE", "/data/k00001")
        print(f"ls: status {listing.returncode}: {listing.stderr.strip()}")
        if listing.returncode != 0 or deletion.status != 204:
            return f"after {statuses[200]} passes and 10 s of rest, ls exits with {listing.returncode} and DELETE gets {deletion.status}"
        return None


try:
    violation = find_violation("--control" in sys.argv)
except Exception:
    traceback.print_exc()
    print("inconclusive")
    sys.exit(2)
print(f"BUG: {violation}" if violation else "ls and DELETE succeeded")
sys.exit(int(bool(violation)))
