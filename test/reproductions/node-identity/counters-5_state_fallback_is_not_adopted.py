"""A node of release 0.3.0 (SHARDWALK_0_3_0_BIN) keeps its state in its cache directory. It is upgraded, and restarts with STATE_DIRECTORY and an unmounted drive.

The disk must stay offline. --control restarts with the earlier release, and without STATE_DIRECTORY.
"""

import os
import subprocess
import time

from harness.mounted_cluster import BINARY, Cluster, run_scenario


def check_unmounted_drive(is_control):
    with Cluster(node_count=4, disk_count=1, set_size=4, parity=1, binary=os.environ["SHARDWALK_0_3_0_BIN"]) as cluster:
        # Like a read-only configuration directory, this keeps the node from creating state/NODE.
        cluster.get_path(3, "state").mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "-o", "ro", "tmpfs", cluster.get_path(3, "state")], check=True)
        cluster.start_nodes(*cluster.nodes)
        cluster.wait_until_ready()
        cluster.create_bucket("data")
        cluster.put_objects(0, "data", [f"key{number}" for number in range(50)])
        cluster.stop_nodes(*cluster.nodes)
        assert list(cluster.get_path(3, "cache/state").glob("mount-*")), "the cache directory has no mount record"
        cluster.binary = cluster.binary if is_control else BINARY
        cluster.start_nodes(0, 1, 2)
        if not is_control:
            os.environ["STATE_DIRECTORY"] = str(cluster.get_path(3, "variable"))
        (path,) = cluster.get_disks(3)
        subprocess.run(["umount", path], check=True)
        cluster.start_nodes(3)
        time.sleep(10)
        print(*cluster.run_command("status", "--check"))
        assert cluster.processes[3].poll() is None
        names = sorted(entry.name for entry in path.iterdir())
        print("under the mount point, on the parent file system:", names)
        return bool(names)


run_scenario(check_unmounted_drive)
