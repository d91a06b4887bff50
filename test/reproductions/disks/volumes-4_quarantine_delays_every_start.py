#!/usr/bin/env python3
"""Two drives of a 3+1 set have one damaged inode in their index, one after the other, and each heals in full.

The healthy cluster is then restarted, and must serve within 15 s. --control deletes the same files instead.
"""

import time

from harness.growth_cluster import exit_with_result, print_log, wait_until
from harness.volumes import IS_CONTROL, describe_disk, open_cluster

KEYS, REPEAT_COUNT = [f"key{number}" for number in range(20)], 150_000


def run_test():
    with open_cluster(4, 1, 4, 1) as (cluster, create_volume):
        volumes = [create_volume(cluster.get_drive_path(index, 0)) for index in range(2)]
        cluster.start_service()
        cluster.put_objects(3, KEYS, REPEAT_COUNT)
        for index, volume in enumerate(volumes):
            cluster.kill_nodes(index, signal_number=15)
            paths = list(volume.path.glob("shardwalk-index/MANIFEST-*"))
            if IS_CONTROL:
                for path in paths:
                    path.unlink()
            else:
                volume.clear_inodes(*paths)
            cluster.start_nodes(index)
            assert cluster.wait_until_ready(None, 75)
            time.sleep(4)
            print_log(f"node{index}:", describe_disk(cluster, 3, volume.path))
        assert cluster.run_command("status", "--check")[0] == 0
        cluster.kill_nodes(*range(4), signal_number=15)
        cluster.start_nodes(*range(4))
        start_time = time.monotonic()
        time.sleep(5)
        print_log(describe_disk(cluster, 3, volumes[0].path))
        wait_until(lambda: cluster.send_request(3, "GET", f"/data/{KEYS[0]}", timeout_seconds=2).status == 200, 60)
        outage_seconds = time.monotonic() - start_time
        print_log(f"{outage_seconds=:.0f}")
        return int(outage_seconds > 15)


exit_with_result(run_test)
