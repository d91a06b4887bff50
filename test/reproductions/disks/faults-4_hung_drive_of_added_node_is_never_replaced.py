"""After one read has hung on the drive of an added node, the documented replacement of that drive never heals.

--control has the same fault and replacement on one of the cluster's first nodes.
"""

import json
import os
import pathlib
import signal
import struct
import threading
import time

from harness.mounted_cluster import Cluster, map_parallel, run_scenario, wait_until
from harness.volumes import FaultyImage, evict_pages, run_program

HEAL_TIMEOUT_SECONDS = 90
OBJECT_COUNT = 24
FUSE_INIT, FUSE_ASYNC_DIO = 26, 1 << 15


class HangingImage(FaultyImage):
    """Once hangs_next_read is set, one read blocks until is_released is set. All other requests are served."""

    def __init__(self, image_path: pathlib.Path) -> None:
        self.is_released, self.hangs_next_read, self.has_hung_read = threading.Event(), False, False
        super().__init__(image_path)

    def handle_request(self, opcode: int, body: bytes) -> bytes:
        reply = bytearray(super().handle_request(opcode, body))
        if opcode == FUSE_INIT:  # Without this flag, the loop device has one request in flight.
            struct.pack_into("<I", reply, 12, struct.unpack_from("<I", reply, 12)[0] | FUSE_ASYNC_DIO)
        return bytes(reply)

    def read_image(self, offset: int, size: int) -> bytes:
        if self.hangs_next_read:
            self.hangs_next_read, self.has_hung_read = False, True
            self.is_released.wait()
        return super().read_image(offset, size)


def describe_disks(cluster: Cluster, index: int) -> list[str]:
    status = json.loads(cluster.send_request(1, "GET", "/-/admin/status").body)
    disks = [disk for item in status["sets"] for disk in item["disks"] if disk["node"] == cluster.get_name(index)]
    return [f"{disk['state']} {disk.get('detail', '')}".replace(str(cluster.directory), "") for disk in disks]


def read_objects(cluster: Cluster) -> list[int]:
    return map_parallel(lambda key: cluster.send_request(1, "GET", f"/data/{key}").status, range(OBJECT_COUNT), 2)


def check_replacement(is_control: bool) -> bool:
    with Cluster(4, 1, 4, 1, drive_size="1g", formats_nodes=False) as cluster:
        faulty_node, image_path = 0 if is_control else 4, cluster.directory / "drive.img"
        drive_path = cluster.get_path(faulty_node, "disk1")
        drive_path.mkdir(parents=True)
        run_program("truncate", "-s", "1G", image_path)
        run_program("mkfs.ext4", "-q", "-m", "0", "-b", "4096", image_path)
        image = HangingImage(image_path)
        device = run_program("losetup", "--find", "--show", "--direct-io=on", image.path).strip()
        run_program("mount", device, drive_path)
        run_program("losetup", "--detach", device)  # A mounted device is detached at its unmount.
        try:
            for index in cluster.nodes:
                assert cluster.format_node(index)[0] == 0
            cluster.start_nodes(*cluster.nodes)
            cluster.wait_until_ready()
            cluster.create_bucket("data")
            body = os.urandom(1 << 20)
            statuses = map_parallel(lambda key: cluster.send_request(1, "PUT", f"/data/{key}", body=body).status, range(OBJECT_COUNT), 2)
            assert set(statuses) == {200}, statuses
            cluster.append_nodes(4, 1)
            cluster.check_command("cluster", "add")
            cluster.check_command("cluster", "wait")
            cluster.check_command("status", "--check", "--wait", "60s")
            for path in drive_path.glob("**/shardwalk-shards/*/*"):
                evict_pages(path)
            image.hangs_next_read = True
            assert set(read_objects(cluster)) == {200}
            if not image.has_hung_read:  # The drive has only parity shards.
                cluster.check_command("disk", "scrub", cluster.get_name(faulty_node))
            assert wait_until(lambda: "does not respond" in str(describe_disks(cluster, faulty_node)), 60), "the disk stayed online"
            print("before the replacement:", describe_disks(cluster, faulty_node))
            cluster.replace_drive(drive_path)
            start_time = time.monotonic()
            is_healed = cluster.run_command("status", "--check", "--wait", f"{HEAL_TIMEOUT_SECONDS}s")[0] == 0
            print(f"{time.monotonic() - start_time:.0f} s after it:", describe_disks(cluster, faulty_node))
            print("shard files on the new drive:", len(list(drive_path.glob("**/shardwalk-shards/*/*"))))
        finally:
            image.is_released.set()
            cluster.stop_nodes(*list(cluster.processes), signal_number=signal.SIGKILL)
            run_program("umount", drive_path)
            time.sleep(1)  # The release of the loop device needs the FUSE threads.
            run_program("umount", "--lazy", image.path)
        return not is_healed


run_scenario(check_replacement)
