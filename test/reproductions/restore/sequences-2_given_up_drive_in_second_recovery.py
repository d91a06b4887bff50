"""A drive that one recovery gave up is present during a second one. It must not replace a bucket that the survivors hold.

--control uses a blank drive instead. Without its creation stamp, a copy stands in for the old one.
"""

import collections
import shutil
import time

from harness.mounted_cluster import Cluster, run_scenario

KEYS = [f"key{index}" for index in range(100)]


def recover_set(cluster, indexes):
    cluster.start_nodes(*indexes)
    time.sleep(6)
    print(cluster.run_command("recover", "--set", 0)[1], end="\n\n")
    # A disk that rejoins as blank restarts, and the command then asks to be repeated.
    assert any(cluster.run_command("recover", "--set", 0, "--confirm")[0] == 0 for _ in range(3))
    cluster.wait_until_ready()


def replace_drives(cluster, indexes):
    for index in indexes:
        cluster.replace_drive(cluster.get_disks(index)[0])


def check_second_recovery(is_control):
    with Cluster(node_count=4, disk_count=1, set_size=4, parity=1) as cluster:
        cluster.start_nodes(*cluster.nodes)
        cluster.wait_until_ready()
        cluster.create_bucket("data")
        assert cluster.send_request(0, "DELETE", "/data").status == 204
        cluster.stop_nodes(*cluster.nodes)
        old_drive = shutil.copytree(cluster.get_disks(0)[0], cluster.directory / "old-drive", ignore=shutil.ignore_patterns("created-*"))
        replace_drives(cluster, cluster.nodes)
        recover_set(cluster, cluster.nodes)

        cluster.create_bucket("data")
        cluster.put_objects(2, "data", KEYS)
        time.sleep(2)
        cluster.stop_nodes(0, 1)
        replace_drives(cluster, [0, 1])
        if not is_control:
            shutil.copytree(old_drive, cluster.get_disks(0)[0], dirs_exist_ok=True)
        recover_set(cluster, [0, 1])
        statuses = collections.Counter(cluster.send_request(2, "GET", f"/data/{key}").status for key in KEYS)
        bucket_status = cluster.send_request(2, "HEAD", "/data").status
        print(f"HeadBucket: {bucket_status}, GET: {dict(statuses)}")
        return bucket_status != 200 or statuses[200] < len(KEYS)


run_scenario(check_second_recovery)
