"""`diff` ignores the logical types of a Parquet manifest that DuckDB has saved again, and reports unchanged keys as changed.

--control saves the columns with their own types.
"""

import pathlib
import subprocess
import tempfile

from harness.dev_cluster import Cluster
from harness.other_stores import IS_CONTROL, create_client, create_environment, exit_with_verdict, run_shardwalk

REPLACEMENTS = {"timestamp without a zone": "last_modified_date::TIMESTAMP AS last_modified_date", "decimal size": "size::DECIMAL AS size"}
SAVE_PROGRAM = "import duckdb, sys; duckdb.execute(sys.argv[1])"


def check_diff():
    directory, wrong_cases = pathlib.Path(tempfile.mkdtemp()), []
    with Cluster() as cluster:
        client, environment = create_client(cluster.endpoint, cluster.credentials), create_environment(store=(cluster.endpoint, cluster.credentials))
        client.create_bucket(Bucket="results")
        for key in "abc":
            client.put_object(Bucket="results", Key=key, Body=b"content")
        assert run_shardwalk(environment, "ls", "s3://results", "--output", directory / "listed.parquet", "--profile", "store").returncode == 0
        for case, replacement in REPLACEMENTS.items():
            columns = "*" if IS_CONTROL else f"* REPLACE ({replacement})"
            statement = f"SET TimeZone = 'Europe/Berlin'; COPY (SELECT {columns} FROM '{directory}/listed.parquet') TO '{directory}/saved.parquet'"
            subprocess.run(["package-python", "-c", SAVE_PROGRAM, statement], check=True)
            result = run_shardwalk(environment, "diff", directory / "saved.parquet", "s3://results", "--times", "--profile", "store")
            if result.returncode == 0 and result.stdout:  # A refusal is correct too.
                wrong_cases.append(case)
    return bool(wrong_cases), f"diff reports changes in an unchanged bucket, with status 0, for {wrong_cases}"


exit_with_verdict(check_diff)
