#!/usr/bin/env python3
"""A node's state directory exists, but is read-only. The node must refuse to start, and name state_dir.

With --control only the parent of the state directory exists, which is read-only too.
"""

import shutil
import subprocess

from harness.growth_cluster import exit_with_result, print_log
from harness.volumes import IS_CONTROL, open_cluster, run_program


def run_test():
    with open_cluster(4, 1, 4, 1) as (cluster, _):
        state_root = cluster.directory / "state"
        (path,) = state_root.glob("*-0")
        shutil.rmtree(path)
        if not IS_CONTROL:
            path.mkdir()
        run_program("mount", "--bind", "-o", "ro", state_root, state_root)
        try:
            cluster.start_nodes(0)
            exit_status = cluster.processes[0].wait(20)
        except subprocess.TimeoutExpired:
            return 1
        finally:
            run_program("umount", "--lazy", state_root)
        print_log(f"{exit_status=}", log := cluster.get_log_path(0).read_text())
        return int(exit_status == 0 or "state_dir" not in log)


exit_with_result(run_test)
