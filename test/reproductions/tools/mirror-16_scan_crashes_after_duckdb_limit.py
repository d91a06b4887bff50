"""After a part of a scan has been read, iteration continues with the next batch, or raises ScanError. A DuckDB LIMIT reads that part here.

The control reads it with read_next_batch. It needs `package-python` in PATH, with pyarrow, DuckDB and Polars."""

import subprocess

from harness.sync_runs import BINARY, BUG, HELD, IS_CONTROL, Cluster, run_main

JOB = """
import sys, duckdb, polars, pyarrow, shardwalk
for round_index in range(int(sys.argv[3])):
    objects = shardwalk.scan("s3://results", program=sys.argv[1])
    if sys.argv[2] == "True":
        objects.read_next_batch()
    else:
        duckdb.sql("SELECT size FROM objects LIMIT 1").fetchall()
    try:
        keys = polars.from_arrow(objects)["key"].to_list() if round_index % 2 else [key for batch in objects for key in batch["key"].to_pylist()]
    except shardwalk.ScanError:
        continue
    except ValueError as error:
        if "at least one RecordBatch" in str(error):  # DuckDB has read everything.
            continue
        raise
    assert keys == sorted(keys) and all(len(key) == 1000 for key in keys), "the keys are damaged"
"""


def main():
    with Cluster() as cluster:
        load = [BINARY, "bench", "load", "--dev-dir", cluster.data_directory, "--bucket", "results", "--tiny", "--long-keys", "--objects", "60000"]
        subprocess.run(load, check=True, capture_output=True)
        outcomes = []
        for _ in range(4):
            result = subprocess.run(["package-python", "-c", JOB, BINARY, str(IS_CONTROL), "10"], env=cluster.get_environment(), capture_output=True, text=True, timeout=100)
            assert "ModuleNotFoundError" not in result.stderr, result.stderr
            outcomes.append(result.returncode if result.returncode != 1 else result.stderr.splitlines()[-1][:70])
    if any(outcomes):
        return BUG, f"BUG: the job crashed (-11 is SIGSEGV) or read damaged batches: {outcomes}"
    return HELD, "held: every batch was intact"


run_main(main)
