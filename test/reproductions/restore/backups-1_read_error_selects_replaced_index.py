"""Drives are replaced between a backup and its refresh in place. At the restore, manifest-tail fails to read for 4 s. No byte is damaged.

0.2.0 (SHARDWALK_OLD_BIN) wrote the first copy. The bug needs its last journal file to survive the refresh, so there are up to three attempts.
The restored cluster must serve the backup. --control leaves the read errors out. --stop refreshes after a clean stop instead of a kill.
--delete-tail removes that file instead. The cluster may then refuse requests, but must not serve the replaced drives.
"""

import collections
import os
import signal
import sys
import time

from harness.mounted_cluster import BINARY, Cluster, map_parallel, run_scenario, wait_until
from harness.volumes import FaultyImage, Volume, list_blocks, run_program

DELETES_TAIL = "--delete-tail" in sys.argv


def list_markers(path):
    return [marker.name for marker in path.glob("shardwalk-index/marker.manifest.*")]


def check_restore(is_control):
    earlier_keys, later_keys = ([f"{prefix}{number:04}" for number in range(300)] for prefix in ("earlier", "later"))
    with Cluster(4, 1, 4, 1, binary=os.environ["SHARDWALK_OLD_BIN"]) as cluster:
        paths, volumes = [cluster.get_disks(index)[0] for index in cluster.nodes], []
        for _ in range(7):
            cluster.start_nodes(*cluster.nodes)
            cluster.wait_until_ready()
            cluster.create_bucket("data")
            cluster.put_objects(0, "data", earlier_keys)
            cluster.stop_nodes(*cluster.nodes)
        for path in paths:
            run_program("cp", "-a", f"{path}/.", f"{path}.backup")
        cluster.binary = BINARY
        cluster.start_nodes(*cluster.nodes)
        cluster.wait_until_ready()
        for index, path in enumerate(paths):
            cluster.stop_nodes(index)
            cluster.replace_drive(path)
            cluster.start_nodes(index)
            cluster.wait_until_ready()
        cluster.put_objects(0, "data", later_keys)
        cluster.stop_nodes(*cluster.nodes, signal_number=signal.SIGTERM if "--stop" in sys.argv else signal.SIGKILL)
        try:
            for index, path in enumerate(paths):
                run_program("cp", "-a", f"{path}/.", f"{path}.backup")
                run_program("umount", path)
                volumes.append(volume := Volume(path, size="300M", image_class=FaultyImage))
                run_program("cp", "-a", f"{path}.backup/.", path)
                run_program("sync", "-f", path)
                print(list_markers(path))
                if not is_control and DELETES_TAIL:
                    (path / "shardwalk-index/manifest-tail").unlink()
                elif not is_control:
                    volume.faulty_image.bad_blocks = set(list_blocks(path / "shardwalk-index/manifest-tail"))
            log_offset = (cluster.directory / "0.log").stat().st_size
            cluster.start_nodes(*cluster.nodes)
            time.sleep(4)
            for volume in volumes:
                volume.faulty_image.bad_blocks = set()
            print(
                *[line[:450] for line in (cluster.directory / "0.log").read_text()[log_offset:].splitlines() if '"INFO"' not in line][:3],
                sep="\n",
            )
            print("restore:", *cluster.run_command("restore", "--confirm"))
            is_healthy = wait_until(lambda: cluster.run_command("status", "--check")[0] == 0, 20)
            print(f"{is_healthy=}", cluster.run_command("status")[1], sep="\n")
            if cluster.send_request(0, "HEAD", "/data").status != 200:
                return is_control or not DELETES_TAIL
            counts = [
                collections.Counter(map_parallel(lambda key: cluster.send_request(2, "GET", f"/data/{key}").status, keys))
                for keys in (earlier_keys, later_keys)
            ]
            listed_keys = cluster.list_keys(2, "data")
            print("GET statuses of the earlier and the later keys:", *counts, "listed:", len(listed_keys))
            return not is_healthy or listed_keys != earlier_keys + later_keys or any(set(count) != {200} for count in counts)
        finally:
            cluster.stop_nodes(*list(cluster.processes), signal_number=signal.SIGKILL)
            for volume in volumes:
                volume.__exit__()


run_scenario(lambda is_control: any(check_restore(is_control) for _ in range(1 if is_control else 3)))
