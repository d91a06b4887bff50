"""Without --times, "diff" refuses manifests for their times: null ones, and pyarrow's CSV with a zone offset.

--control saves the same files with unchanged times.
"""

import subprocess

from harness.isolated_cluster import IS_CONTROL, Cluster, run_main

SAVE_SCRIPT = """
import sys, pyarrow, pyarrow.csv, pyarrow.parquet
table = pyarrow.parquet.read_table("manifest.parquet")
if sys.argv[1] == "convert":
    table = table.set_column(3, "last_modified_date", table["last_modified_date"].cast(pyarrow.timestamp("ms", "Europe/Berlin")))
pyarrow.csv.write_csv(table, "zone.csv")
"""


def main():
    with Cluster() as cluster:
        cluster.put_objects("data", ["a", "b"])
        assert cluster.run_command("ls", "s3://data", "--output=manifest.parquet").returncode == 0
        subprocess.run(["pyarrow-python", "-c", SAVE_SCRIPT, "keep" if IS_CONTROL else "convert"], cwd=cluster.directory, check=True)
        columns = "*" if IS_CONTROL else "* REPLACE (NULL::TIMESTAMPTZ AS last_modified_date)"
        names = ["null.parquet", "null.csv", "null.json"]
        for name in names:
            subprocess.run(
                ["duckdb", "-c", f"COPY (SELECT {columns} FROM 'manifest.parquet') TO '{name}'"], cwd=cluster.directory, check=True
            )
        results = [cluster.run_command("diff", name, "s3://data") for name in [*names, "zone.csv"]]
        print("".join(result.stderr for result in results), end="")
        return any(result.returncode for result in results)


run_main(main)
