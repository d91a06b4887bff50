"""A query on the column e_tag of a Parquet manifest returns no rows in a reader that uses the column index.

The reader is deltalake's QueryBuilder (Apache DataFusion). --control first saves the manifest again with pyarrow,
which writes a correct column index.
"""

import hashlib
import json
import pathlib
import subprocess

from harness.isolated_cluster import IS_CONTROL, Cluster, run_main

OBJECT_COUNT = 100

REWRITE_PROGRAM = """
import sys, pyarrow.parquet
pyarrow.parquet.write_table(pyarrow.parquet.read_table(sys.argv[1]), sys.argv[1], write_page_index=True)
"""
QUERY_PROGRAM = """
import sys, deltalake
queries = deltalake.QueryBuilder()
queries.execute(f"CREATE EXTERNAL TABLE manifest STORED AS PARQUET LOCATION '{sys.argv[1]}'").read_all()
print(queries.execute(f"SELECT count(*) AS row_count FROM manifest WHERE {sys.argv[2]}").read_all()["row_count"].to_pylist())
"""


def count_rows(manifest_path: pathlib.Path, predicate: str) -> int:
    output = subprocess.check_output(["deltalake-python", "-c", QUERY_PROGRAM, str(manifest_path), predicate], text=True)
    return int(json.loads(output)[0])


def main() -> bool:
    with Cluster() as cluster:
        keys = [f"sample-{index:03}.bam" for index in range(OBJECT_COUNT)]
        cluster.put_objects("results", keys)
        manifest_path = cluster.directory / "manifest.parquet"
        result = cluster.run_command("ls", "s3://results", f"--output={manifest_path}")
        assert result.returncode == 0, result.stderr
        if IS_CONTROL:
            subprocess.run(["package-python", "-c", REWRITE_PROGRAM, str(manifest_path)], check=True)
        etag = hashlib.md5(keys[0].encode()).hexdigest()
        # The concatenation prevents page pruning, so this shows that the row exists and that the reader decodes it.
        assert count_rows(manifest_path, f"e_tag || '' = '{etag}'") == 1, f"the manifest has no row with {etag=}"
        has_bug = False
        for predicate, expected_count in {f"e_tag = '{etag}'": 1, "e_tag <> ''": OBJECT_COUNT}.items():
            actual_count = count_rows(manifest_path, predicate)
            print(f"WHERE {predicate}: expected {expected_count} rows, actual {actual_count}")
            has_bug |= actual_count != expected_count
        return has_bug


run_main(main)
