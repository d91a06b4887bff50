"""A user who can read a backup must be able to sync its parent directory, because a nested state is left out.

In the control, the owner of the backup runs the second sync.
"""

import os
import shutil
import subprocess

from harness.sync_runs import BINARY, BUG, HELD, IS_CONTROL, Cluster, run_main, run_tool, send_checked

NOBODY_ID = 65534


def main() -> tuple[int, str]:
    os.umask(0o022)
    with Cluster() as cluster:
        for path in ("/results", "/offsite", "/results/key"):
            send_checked(cluster, "PUT", path)
        cluster.directory.chmod(0o755)
        backup = cluster.directory / "backup"
        assert run_tool(cluster, "sync", "s3://results", backup / "results").returncode == 0
        program = shutil.copy(BINARY, cluster.directory / "program")
        result = subprocess.run(
            [program, "sync", backup, "s3://offsite"],
            env=cluster.get_environment(), user=0 if IS_CONTROL else NOBODY_ID, cwd="/", capture_output=True, text=True, check=False,
        )
    print(result.stderr)
    if result.returncode != 0 and "results/.shardwalk" in result.stderr:
        return BUG, "BUG: the run fails on the nested state, which it would not copy"
    assert result.returncode == 0
    return HELD, "held: the run succeeds"


run_main(main)
