"""Shard files of two drives of a stopped 3+1 cluster are truncated, and are restored with rsync --delete --inplace.

The cluster becomes healthy. A power loss must then lose no object.

The drives are ext4, which has not written the restored files back yet. --control omits --inplace.
No command follows, because the indexes are the originals.
"""

import fcntl
import os
import signal
import struct
import subprocess
import time

from harness.mounted_cluster import Cluster, run_scenario, wait_until

EXT4_IOC_SHUTDOWN, NO_LOG_FLUSH = 0x8004587D, 2


def run_program(*arguments):
    subprocess.run(arguments, check=True, stdout=subprocess.DEVNULL)


def cut_power(cluster, paths):
    cluster.stop_nodes(*cluster.nodes, signal_number=signal.SIGKILL)
    for path in paths:
        descriptor = os.open(path, os.O_RDONLY)
        fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", NO_LOG_FLUSH))
        os.close(descriptor)
    for path in paths:
        run_program("umount", path)
        run_program("mount", "-o", "loop", f"{path}.img", path)


def count_unreadable(cluster, bodies):
    return sum(cluster.send_request(0, "GET", f"/data/{key}", timeout_seconds=1).body != body for key, body in bodies.items())


def check_power_loss(is_control):
    with Cluster(node_count=4, disk_count=1, set_size=4, parity=1, formats_nodes=False) as cluster:
        paths = [cluster.get_disks(index)[0] for index in cluster.nodes]
        for index, path in enumerate(paths):
            path.mkdir()
            run_program("mkfs.ext4", "-q", "-m0", f"{path}.img", "600M")
            run_program("mount", "-o", "loop", f"{path}.img", path)
            assert cluster.format_node(index)[0] == 0
        cluster.start_nodes(*cluster.nodes)
        cluster.wait_until_ready()
        cluster.create_bucket("data")
        earlier, later = (
            {f"{name}{number}": os.urandom((100, 600000)[number % 2]) for number in range(10)} for name in ("earlier", "later")
        )
        for key, body in earlier.items():
            assert cluster.send_request(0, "PUT", f"/data/{key}", body=body).status == 200
        cluster.stop_nodes(*cluster.nodes)
        for path in paths:
            run_program("cp", "-a", path, f"{path}.backup")

        for path in paths[:2]:
            for shard_path in path.glob("shardwalk-shards/*/*"):
                os.truncate(shard_path, 4096)
        run_program("sync", "-f", *paths)
        time.sleep(3)
        restore_time = time.monotonic()
        for path in paths:
            run_program(
                "rsync",
                "-a",
                "--delete",
                *["--inplace"] * (not is_control),
                f"{path}.backup/",
                path,
            )
        cluster.start_nodes(*cluster.nodes)
        cluster.check_command("status", "--check", "--wait", "60s")
        for key, body in later.items():
            assert cluster.send_request(0, "PUT", f"/data/{key}", body=body).status == 200
        print(f"power loss {time.monotonic() - restore_time:.1f} s after the copy began")
        cut_power(cluster, paths)
        cluster.start_nodes(*cluster.nodes)
        wait_until(lambda: cluster.send_request(0, "GET", "/-/ready").status == 200, 30)
        print(cluster.run_command("status")[1])
        counts = [count_unreadable(cluster, bodies) for bodies in (earlier, later)]
        print("unreadable, of 10 restored and of 10 later objects:", counts)
        if any(counts):
            print(*cluster.run_command("recover", "--set", "0", timeout_seconds=40))
        return any(counts)


run_scenario(check_power_loss)
