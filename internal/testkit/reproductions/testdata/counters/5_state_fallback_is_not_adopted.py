"""A node keeps its state in its cache directory. It restarts with STATE_DIRECTORY, as its warning advises, and an unmounted drive.

The disk must stay offline. --control restarts without STATE_DIRECTORY.
"""

import os
import subprocess
import time

from harness import Cluster, run_scenario


def check_unmounted_drive(is_control):
    with Cluster(node_count=4, disk_count=1, set_size=4, parity=1) as cluster:
        # Like a read-only configuration directory, this keeps the node from creating state/NODE.
        cluster.get_path(3, "state").mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "-o", "ro", "tmpfs", cluster.get_path(3, "state")], check=True)
        cluster.start_nodes(*cluster.nodes)
        cluster.wait_until_ready()
        cluster.create_bucket("data")
        cluster.put_objects(0, "data", [f"key{number}" for number in range(50)])
        cluster.stop_nodes(3)
        print(*[line for line in (cluster.directory / "3.log").read_text().splitlines() if "STATE_DIRECTORY" in line])
        assert list(cluster.get_path(3, "cache/state").glob("mount-*")), "the cache directory has no mount record"
        if not is_control:
            os.environ["STATE_DIRECTORY"] = str(cluster.get_path(3, "variable"))
        (path,) = cluster.get_disks(3)
        subprocess.run(["umount", path], check=True)
        cluster.start_nodes(3)
        time.sleep(10)
        print(*cluster.run_command("status", "--check"))
        names = sorted(entry.name for entry in path.iterdir())
        print("under the mount point, on the parent file system:", names)
        return bool(names)


run_scenario(check_unmounted_drive)
