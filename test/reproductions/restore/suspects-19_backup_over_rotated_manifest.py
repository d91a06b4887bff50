"""A backup is copied over later files, after Pebble has rotated its MANIFEST. The disks must stay offline, or serve the backup's objects.

The default copies with `cp -au`, and --overwrite with `cp -a`. --control stops the load before the rotation. It needs a private mount namespace.
Keys of 1,000 bytes and drives of 32 MiB only make the MANIFEST reach its limit of 1 MiB sooner.
"""

import collections
import subprocess
import sys
import time

from harness.installed_cluster import Cluster, map_parallel, run_scenario, wait_until

LOAD_KEYS = [f"{number:02}".ljust(1000, "k") for number in range(4)]


def list_manifest_markers(cluster):
    return [sorted(path.name for path in cluster.get_disks(index)[0].glob("shardwalk-index/marker.manifest.*")) for index in cluster.nodes]


def mount_drives(cluster):
    for index in cluster.nodes:
        disk_path, saved_path = cluster.get_disks(index)[0], cluster.directory / f"formatted{index}"
        disk_path.rename(saved_path)
        disk_path.mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=32m", "tmpfs", disk_path], check=True)
        subprocess.run(["cp", "-a", f"{saved_path}/.", disk_path], check=True)


def overwrite_until_rotation(cluster, is_control):
    """Overwrite LOAD_KEYS until every disk has another manifest marker, or for 5 s if is_control."""
    first_markers, start_time, status_counts, body = (
        list_manifest_markers(cluster),
        time.monotonic(),
        collections.Counter(),
        bytes(12 << 10),
    )

    def put_repeatedly(key):
        return [cluster.send_request(int(key[:2]) % 4, "PUT", f"/load/{key}", body=body).status for _ in range(50)]

    while any(first[0] in current for first, current in zip(first_markers, list_manifest_markers(cluster))):
        if is_control and time.monotonic() - start_time > 5:
            break
        assert time.monotonic() - start_time < 500, f"no rotation after {status_counts}"
        status_counts.update(status for statuses in map_parallel(put_repeatedly, LOAD_KEYS) for status in statuses)
    print(
        f"PUT statuses {dict(status_counts)} in {time.monotonic() - start_time:.0f} s; markers {first_markers[0]} -> {list_manifest_markers(cluster)[0]}"
    )


def check_restore(is_control):
    with Cluster(node_count=4, disk_count=1, set_size=4, parity=1) as cluster:
        mount_drives(cluster)
        cluster.start_service()
        cluster.create_bucket("load")
        keys = [f"key{number:03}" for number in range(500)]
        cluster.put_objects(0, "data", keys)
        cluster.stop_nodes(*cluster.nodes)
        for index in cluster.nodes:
            subprocess.run(["cp", "-a", cluster.get_disks(index)[0], cluster.directory / f"backup{index}"], check=True)
        cluster.start_nodes(*cluster.nodes)
        cluster.wait_until_ready()
        assert all(cluster.send_request(0, "DELETE", f"/data/{key}").status == 204 for key in keys[:100])
        overwrite_until_rotation(cluster, is_control)
        cluster.stop_nodes(*cluster.nodes)
        for index in cluster.nodes:
            subprocess.run(
                ["cp", "-a" if "--overwrite" in sys.argv else "-au", f"{cluster.directory}/backup{index}/.", cluster.get_disks(index)[0]],
                check=True,
            )
        cluster.start_nodes(*cluster.nodes)
        print("restore:", *cluster.run_command("restore", "--confirm"))
        if not wait_until(lambda: cluster.send_request(0, "GET", "/-/available").status == 200, 20):
            assert "two copies" in cluster.read_log(0), cluster.read_log(0)[-2000:]
            print("the nodes refuse the directories")
            return False
        check_status = cluster.run_command("status", "--check", "--wait", "20s")[0]
        listed_keys = cluster.list_keys(0, "data")
        unreadable_count = sum(cluster.send_request(0, "GET", f"/data/{key}").body != key.encode() for key in listed_keys)
        print(f"{check_status=} missing_count={len(set(keys) - set(listed_keys))} {unreadable_count=}")
        return listed_keys != keys or unreadable_count > 0


run_scenario(check_restore)
