"""A drive that hangs during a scrub keeps its node from stopping, and then from starting with its other drives.

The script does what systemd does in a restart: SIGTERM, SIGKILL after 60 s, and a start.
--control makes the same drive hang while no scrub runs.
"""

import os
import pathlib
import signal
import threading
import time

from harness.mounted_cluster import Cluster, map_parallel, run_scenario, wait_until
from harness.volumes import FaultyImage, run_program

STOP_TIMEOUT_SECONDS = 60
OBJECT_COUNT = 40


class HangingImage(FaultyImage):
    """Blocks all reads and writes while is_responsive is clear. It clears that itself after remaining_read_bytes."""

    def __init__(self, image_path: pathlib.Path) -> None:
        self.is_responsive, self.remaining_read_bytes = threading.Event(), float("inf")
        self.is_responsive.set()
        super().__init__(image_path)

    def read_image(self, offset: int, size: int) -> bytes:
        self.remaining_read_bytes -= size
        if self.remaining_read_bytes < 0:
            self.remaining_read_bytes = float("inf")
            self.is_responsive.clear()
        self.is_responsive.wait()
        return super().read_image(offset, size)

    def write_image(self, offset: int, data: bytes) -> None:
        self.is_responsive.wait()
        super().write_image(offset, data)


def read_log(cluster: Cluster) -> str:
    return (cluster.directory / "3.log").read_text()


def check_restart(is_control: bool) -> bool:
    with Cluster(4, 2, 4, 1, formats_nodes=False) as cluster:
        drive_path, image_path = cluster.get_disks(3)[1], cluster.directory / "drive.img"
        drive_path.mkdir()
        run_program("truncate", "-s", "1G", image_path)
        run_program("mkfs.ext4", "-q", "-m", "0", image_path)
        image = HangingImage(image_path)
        run_program("mount", "-o", "loop", image.path, drive_path)
        old_process = None
        try:
            for index in cluster.nodes:
                assert cluster.format_node(index)[0] == 0
            cluster.start_nodes(*cluster.nodes)
            cluster.wait_until_ready()
            cluster.create_bucket("data")
            body = os.urandom(4 << 20)
            statuses = map_parallel(lambda key: cluster.send_request(0, "PUT", f"/data/{key}", body=body).status, range(OBJECT_COUNT), 2)
            assert set(statuses) == {200}, statuses
            cluster.check_command("status", "--check", "--wait", "60s")
            if is_control:
                image.is_responsive.clear()
            else:
                image.remaining_read_bytes = 6 << 20
                cluster.check_command("disk", "scrub", cluster.get_name(3))
            assert wait_until(lambda: "the drive does not respond" in read_log(cluster), 60), "the disk stayed online"
            old_process, start_time = cluster.processes.pop(3), time.monotonic()
            old_process.send_signal(signal.SIGTERM)
            has_stopped = wait_until(lambda: '"node stopped"' in read_log(cluster), STOP_TIMEOUT_SECONDS)
            print(f'"node stopped" logged: {has_stopped}, after {time.monotonic() - start_time:.0f} s')
            time.sleep(1)
            old_process.send_signal(signal.SIGKILL)
            time.sleep(2)
            cluster.start_nodes(3)
            has_started = wait_until(lambda: cluster.send_request(3, "HEAD", "/data/0", timeout_seconds=3).status == 200, 20)
            print(f"the new process serves: {has_started}; exit status: {cluster.processes[3].poll()}")
            print(read_log(cluster).splitlines()[-1][:400])
        finally:
            image.is_responsive.set()
            if old_process:
                old_process.kill()
                old_process.wait()
            cluster.stop_nodes(*list(cluster.processes), signal_number=signal.SIGKILL)
            run_program("umount", drive_path)
            run_program("umount", "--lazy", image.path)
        return not has_stopped or not has_started


run_scenario(check_restart)
