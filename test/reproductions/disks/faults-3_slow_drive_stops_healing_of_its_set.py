"""One drive whose cache flushes take seconds keeps every other disk of its set from healing.

At 5+2, node 6 has the slow drive, and the drive of node 2 is replaced. --control leaves the flushes fast.
"""

import json
import pathlib
import signal
import threading
import time

from harness.mounted_cluster import Cluster, run_scenario
from harness.volumes import FaultyImage, run_program

FLUSH_SECONDS = 3
HEAL_TIMEOUT_SECONDS = 120
SLOW_NODE, REPLACED_NODE = 6, 2


class SlowImage(FaultyImage):
    """Delays each cache flush by flush_seconds."""

    flush_seconds = 0.0

    def flush_image(self) -> None:
        time.sleep(self.flush_seconds)


def write_objects(cluster: Cluster, is_finished: threading.Event, statuses: list[int]) -> None:
    while not is_finished.wait(0.1):
        statuses.append(cluster.send_request(0, "PUT", f"/data/new/{len(statuses)}", body=b"content").status)


def describe_disks(cluster: Cluster) -> dict[str, str]:
    status = json.loads(cluster.send_request(0, "GET", "/-/admin/status").body)
    return {
        pathlib.Path(disk["path"]).parent.name: f"{disk['state']} {disk.get('detail', '')[:70]} missing={disk.get('missing_objects')}"
        for disk in status["sets"][0]["disks"]
    }


def check_healing(is_control: bool) -> bool:
    with Cluster(7, 1, 7, 2, formats_nodes=False) as cluster:
        drive_path, image_path = cluster.get_disks(SLOW_NODE)[0], cluster.directory / "drive.img"
        drive_path.mkdir()
        run_program("truncate", "-s", "1G", image_path)
        run_program("mkfs.ext4", "-q", "-m", "0", image_path)
        image, is_finished, statuses = SlowImage(image_path), threading.Event(), []
        run_program("mount", "-o", "loop", image.path, drive_path)
        try:
            for index in cluster.nodes:
                assert cluster.format_node(index)[0] == 0
            cluster.start_nodes(*cluster.nodes)
            cluster.wait_until_ready()
            cluster.create_bucket("data")
            cluster.put_objects(0, "data", [f"old/{number}" for number in range(300)], 4)
            threading.Thread(target=write_objects, args=(cluster, is_finished, statuses), daemon=True).start()
            image.flush_seconds = 0 if is_control else FLUSH_SECONDS
            time.sleep(10)
            cluster.replace_drive(cluster.get_disks(REPLACED_NODE)[0])
            start_time, is_healed = time.monotonic(), False
            while not is_healed and time.monotonic() - start_time < HEAL_TIMEOUT_SECONDS:
                time.sleep(10)
                disks = describe_disks(cluster)
                print(f"{time.monotonic() - start_time:.0f} s: slow: {disks[f'node{SLOW_NODE}']}; replaced: {disks[f'node{REPLACED_NODE}']}")
                is_healed = disks[f"node{REPLACED_NODE}"].startswith("healthy")
            print(f"{statuses.count(200)} of {len(statuses)} PUTs got 200")
            print(cluster.run_command("status")[1].replace(str(cluster.directory), "")[:1500])
        finally:
            image.flush_seconds = 0
            is_finished.set()
            cluster.stop_nodes(*list(cluster.processes), signal_number=signal.SIGKILL)
            run_program("umount", drive_path)
            run_program("umount", "--lazy", image.path)
        return not is_healed


run_scenario(check_healing)
