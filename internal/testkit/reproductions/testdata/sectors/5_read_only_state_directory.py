#!/usr/bin/env python3
"""A node's state directory exists, but is read-only. The node must use its cache directory, and so refuse an unmounted drive.

With --control only the parent of the state directory exists, which is read-only too.
"""

import shutil
import time

from volume_harness import IS_CONTROL, describe_disk, exit_with_result, open_cluster, print_log, run_program


def run_test():
    with open_cluster(4, 1, 4, 1) as (cluster, create_volume):
        volume = create_volume(cluster.get_drive_path(0, 0))
        state_root = cluster.directory / "state"
        shutil.rmtree(state_root / "node0")
        if not IS_CONTROL:
            (state_root / "node0").mkdir()
        run_program("mount", "--bind", "-o", "ro", state_root, state_root)
        try:
            cluster.start_service()
            cluster.put_objects(3, ["object"], 500_000)
            cluster.kill_nodes(0, signal_number=15)
            volume.unmount_volume()
            cluster.start_nodes(0)
            time.sleep(10)
            names = sorted(path.name for path in volume.path.iterdir())
            print_log(f"entries of the bare mount point: {names}", describe_disk(cluster, 3, volume.path))
            return int(bool(names))
        finally:
            run_program("umount", "--lazy", state_root)


exit_with_result(run_test)
