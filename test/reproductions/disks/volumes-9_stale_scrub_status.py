#!/usr/bin/env python3
"""A drive is replaced on a running node during its scrub. The status must not show that scrub as running for good.

--control replaces the drive after the scrub.
"""

import time

from harness.growth_cluster import exit_with_result, print_log, wait_until
from harness.volumes import IS_CONTROL, get_disks, open_cluster


def run_test():
    with open_cluster(4, 1, 4, 1, server_flags=["--maintenance-scrub-bytes-per-second=1MiB"]) as (cluster, _):

        def get_disk():
            return get_disks(cluster, 3)[cluster.get_drive_path(0, 0)]

        cluster.start_service()
        cluster.put_objects(3, [f"key{number:02}" for number in range(60)], 150_000)
        assert cluster.run_command("disk", "scrub", "node0")[0] == 0
        assert get_disk()["scrub"]["is_running"]
        assert not IS_CONTROL or wait_until(lambda: not get_disk()["scrub"]["is_running"], 30)
        cluster.empty_drive(0, 0)
        time.sleep(5)
        assert cluster.wait_until_ready()
        has_ended = wait_until(lambda: not get_disk()["scrub"]["is_running"], 40)
        print_log(f"{has_ended=}", get_disk().get("detail"), get_disk()["scrub"])
        return int(not has_ended)


exit_with_result(run_test)
