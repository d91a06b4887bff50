#!/usr/bin/env python3
"""Print the objects, bytes and charge of each top-level directory of a bucket, as CSV.

shardwalk takes its endpoint and credentials from the AWS environment.
"""

import argparse
import collections
import csv
import decimal
import subprocess
import sys
import urllib.parse

import pyarrow
import pyarrow.compute
import pyarrow.parquet


def sum_projects(manifest_path: str) -> tuple[collections.Counter[str], collections.Counter[str]]:
    """Return the object count and the byte count of each project, reading one batch of rows at a time."""
    object_counts, byte_counts = collections.Counter(), collections.Counter()
    for batch in pyarrow.parquet.ParquetFile(manifest_path).iter_batches(columns=["key", "size"]):
        projects = pyarrow.compute.extract_regex(batch["key"], "^(?P<project>[^/]*/|)").field("project")
        table = pyarrow.table({"project": projects, "size": batch["size"]})
        for row in table.group_by("project").aggregate([("size", "count"), ("size", "sum")]).to_pylist():
            object_counts[row["project"]] += row["size_count"]
            byte_counts[row["project"]] += row["size_sum"]
    return object_counts, byte_counts


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("location", help="s3://BUCKET")
    parser.add_argument("manifest", help="Parquet file to write")
    parser.add_argument("--price-per-gib", type=decimal.Decimal, required=True)
    arguments = parser.parse_args()

    subprocess.run(["shardwalk", "ls", arguments.location, "--format=parquet", "--output", arguments.manifest], check=True)
    object_counts, byte_counts = sum_projects(arguments.manifest)
    if not object_counts:
        sys.exit(f"location {arguments.location!r} has no objects, so it may be mistyped")
    writer = csv.writer(sys.stdout, lineterminator="\n")
    writer.writerow(["project", "objects", "bytes", "charge"])
    for project in sorted(object_counts):
        charge = byte_counts[project] * arguments.price_per_gib / 2**30
        # As a percent-encoded path, a name is neither a spreadsheet formula nor a terminal command.
        writer.writerow(["/" + urllib.parse.quote(project), object_counts[project], byte_counts[project], f"{charge:.2f}"])


if __name__ == "__main__":
    main()
