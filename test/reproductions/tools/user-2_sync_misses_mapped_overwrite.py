"""A file that is overwritten through a shared memory mapping must be uploaded by a later sync.

TMPDIR must be on ext4 or XFS. --control overwrites with pwrite.
"""

import mmap
import os
import subprocess
import time

from harness.dev_cluster import Cluster
from harness.user_commands import IS_CONTROL, read_object, run_reproduction, run_shardwalk, send_checked_request

SETTLE_SECONDS = 2.5  # sync hashes a file again if it changed within 2 s before it was read.


def reproduce():
    with Cluster() as cluster:
        send_checked_request(cluster, "PUT", "/results")
        source = cluster.directory / "run"
        source.mkdir()
        file_system = subprocess.check_output(["findmnt", "-no", "FSTYPE", "-T", source], text=True).split()[-1]
        if file_system not in ("ext4", "xfs"):
            raise RuntimeError(f"TMPDIR is on {file_system}, expected ext4 or xfs")
        path = source / "matrix.npy"
        with open(path, "w+b") as file:
            file.truncate(4096)
            with mmap.mmap(file.fileno(), 0) as mapping:
                mapping[:7] = b"partial"
                time.sleep(SETTLE_SECONDS)
                run_shardwalk(cluster, "sync", source, "s3://results", must_succeed=True)
                if IS_CONTROL:
                    os.pwrite(file.fileno(), b"final  ", 0)
                else:
                    mapping[:7] = b"final  "
                mapping.flush()
            os.fsync(file.fileno())
        time.sleep(SETTLE_SECONDS)
        run_shardwalk(cluster, "sync", source, "s3://results", must_succeed=True)
        check_status = run_shardwalk(cluster, "sync", source, "s3://results", "--check").returncode
        stored, expected = read_object(cluster, "/results/matrix.npy"), path.read_bytes()
        return stored != expected, f"sync exited with 0 and --check with {check_status}; the file has {expected[:7]!r} and the object {stored[:7]!r}"


run_reproduction(reproduce)
