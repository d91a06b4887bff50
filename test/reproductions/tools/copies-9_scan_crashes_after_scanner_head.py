"""After pyarrow's scanner has read a part of a scan, iteration must continue with intact batches, or raise ScanError.

The control reads that part with read_next_batch. It needs `package-python` in PATH, with pyarrow.
"""

import subprocess

from harness.sync_runs import BINARY, BUG, HELD, IS_CONTROL, Cluster, run_main

JOB = """
import sys, pyarrow.dataset, shardwalk
for _ in range(10):
    objects = shardwalk.scan("s3://results", program=sys.argv[1])
    if sys.argv[2] == "True":
        objects.read_next_batch()
    else:
        pyarrow.dataset.Scanner.from_batches(objects).head(5)
    try:
        keys = [key for batch in objects for key in batch["key"].to_pylist()]
    except shardwalk.ScanError:
        continue
    assert keys == sorted(keys) and all(len(key) == 1000 for key in keys), "the keys are damaged"
"""


def main() -> tuple[int, str]:
    with Cluster() as cluster:
        load = [BINARY, "bench", "load", "--dev-dir", cluster.data_directory, "--bucket", "results", "--tiny", "--long-keys", "--objects", "60000"]
        subprocess.run(load, check=True, capture_output=True)
        outcomes = []
        for _ in range(4):
            command = ["package-python", "-c", JOB, BINARY, str(IS_CONTROL)]
            result = subprocess.run(command, env=cluster.get_environment(), capture_output=True, text=True, timeout=100, check=False)
            assert "ModuleNotFoundError" not in result.stderr, result.stderr
            outcomes.append(result.returncode if result.returncode != 1 else result.stderr.splitlines()[-1][:70])
    if any(outcomes):
        return BUG, f"BUG: the job crashed (-11 is SIGSEGV) or read damaged batches: {outcomes}"
    return HELD, "held: every batch was intact"


run_main(main)
