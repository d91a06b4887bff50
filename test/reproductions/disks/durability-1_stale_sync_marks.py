"""Sync marks that are merely out of date must not keep an intact set down (docs/design/healing.md: they are never synced).

Default: the indexes of a 3+1 set are damaged, `recover --confirm` restores the service, and PUTs are acknowledged.
Then all machines lose power. Their state directories are on ext4, which has not written the new marks back yet.
--control syncs those file systems before the power loss.

--unmounted-state: no drive is damaged. The state volumes are unmounted during 70 restarts, and then return.
With --control, there are 5 restarts.
"""

import fcntl
import os
import signal
import struct
import subprocess
import sys
import time

from harness.mounted_cluster import Cluster, run_scenario, wait_until

EXT4_IOC_SHUTDOWN, NO_LOG_FLUSH = 0x8004587D, 2


def run_program(*arguments):
    subprocess.run(arguments, check=True, stdout=subprocess.DEVNULL)


def mount_state_volumes(paths):
    for path in paths:
        run_program("mount", "-o", "loop", f"{path}.img", path)


def cut_power(cluster, state_paths):
    cluster.stop_nodes(*cluster.nodes, signal_number=signal.SIGKILL)
    for path in state_paths:
        descriptor = os.open(path, os.O_RDONLY)
        fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", NO_LOG_FLUSH))
        os.close(descriptor)
    run_program("umount", *state_paths)


def recover_set(cluster, state_paths):
    cluster.stop_nodes(*cluster.nodes)
    run_program("sync", "-f", *state_paths)
    for index in cluster.nodes:
        for path in cluster.get_disks(index)[0].glob("shardwalk-index/journal-*"):
            os.truncate(path, 0)
    cluster.start_nodes(*cluster.nodes)
    assert wait_until(lambda: cluster.run_command("recover", "--set", "0", "--confirm")[0] == 0, 90)
    cluster.wait_until_ready()


def restart_without_state(cluster, state_paths, restart_count):
    cluster.stop_nodes(*cluster.nodes)
    run_program("umount", *state_paths)
    for _ in range(restart_count):
        cluster.start_nodes(*cluster.nodes)
        assert wait_until(lambda: all(cluster.send_request(index, "GET", "/-/available").status == 200 for index in cluster.nodes), 60)
        cluster.stop_nodes(*cluster.nodes, signal_number=signal.SIGKILL)


def run_restart(is_control):
    with Cluster(node_count=4, disk_count=1, set_size=4, parity=1) as cluster:
        state_paths, keys = [cluster.get_path(index, "state") for index in cluster.nodes], [f"key{number}" for number in range(50)]
        for path in state_paths:
            path.mkdir(exist_ok=True)
            run_program("mkfs.ext4", "-q", f"{path}.img", "32M")
        mount_state_volumes(state_paths)
        cluster.start_nodes(*cluster.nodes)
        cluster.wait_until_ready()
        unmounts_state = "--unmounted-state" in sys.argv
        if not unmounts_state:
            recover_set(cluster, state_paths)
        cluster.create_bucket("data")
        cluster.put_objects(0, "data", keys)
        if unmounts_state:
            restart_without_state(cluster, state_paths, 5 if is_control else 70)
        else:
            time.sleep(3)
            if is_control:
                run_program("sync", "-f", *state_paths)
            cut_power(cluster, state_paths)
        mount_state_volumes(state_paths)
        cluster.start_nodes(*cluster.nodes)
        wait_until(lambda: cluster.send_request(0, "GET", "/-/ready").status == 200, 45)
        print(cluster.run_command("status")[1])
        if (status := cluster.send_request(0, "GET", f"/data/{keys[0]}").status) != 200:
            print(f"GET {status=}; recover:", *cluster.run_command("recover", "--set", "0", timeout_seconds=40))
            return True
        return any(cluster.send_request(0, "GET", f"/data/{key}").body != key.encode() for key in keys)


run_scenario(run_restart)
