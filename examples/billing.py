#!/usr/bin/env python3
"""Print the objects, bytes and charge of each top-level directory of a bucket, as CSV.

The bill is that of one instant, so an object that is renamed during the listing is not missed. It is charged
twice only if that instant lies between its copy and the deletion of its old name.
The endpoint and credentials come from the AWS environment.
"""

import argparse
import collections
import csv
import decimal
import re
import sys
import urllib.parse
from collections.abc import Iterable, Iterator
from pathlib import Path

import pyarrow
import pyarrow.compute
import pyarrow.parquet
import shardwalk


def sum_projects(batches: Iterable[pyarrow.RecordBatch]) -> tuple[collections.Counter[str], collections.Counter[str]]:
    """Return the object count and the byte count of each project. The keys must ascend."""
    object_counts, byte_counts = collections.Counter[str](), collections.Counter[str]()
    for batch in filter(len, batches):
        keys = batch["key"]
        first_project, separator, _ = keys[0].as_py().partition("/")
        if separator and keys[-1].as_py().startswith(first_project + "/"):  # Most batches lie within one project.
            totals = [(first_project + "/", len(batch), pyarrow.compute.sum(batch["size"]).as_py())]
        else:
            projects = pyarrow.compute.extract_regex(keys, "^(?P<project>[^/]*/|)").field("project")
            groups = pyarrow.table({"project": projects, "size": batch["size"]}).group_by("project", use_threads=False)
            totals = [(row["project"], row["size_count"], row["size_sum"]) for row in groups.aggregate([("size", "count"), ("size", "sum")]).to_pylist()]
        for project, object_count, byte_count in totals:
            object_counts[project] += object_count
            byte_counts[project] += byte_count
    return object_counts, byte_counts


def save_batches(reader: shardwalk.ScanReader, path: Path) -> Iterator[pyarrow.RecordBatch]:
    """Yield the batches. The Parquet file at path is replaced only by a complete listing that has objects."""
    partial_path = path.with_name(path.name + ".partial")
    try:
        with pyarrow.parquet.ParquetWriter(partial_path, reader.schema, use_dictionary=False) as writer:
            for batch in reader:
                writer.write_batch(batch)
                yield batch
        if reader.summary.object_count > 0:
            partial_path.replace(path)
    finally:
        partial_path.unlink(missing_ok=True)


def parse_price(text: str) -> decimal.Decimal:
    if not re.fullmatch(r"\d*\.?\d+", text.strip()):
        raise argparse.ArgumentTypeError(f"{text!r} must be a decimal number such as 0.02")
    return decimal.Decimal(text)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("location", help="s3://BUCKET")
    parser.add_argument("manifest", type=Path, nargs="?", help="Parquet file in which to keep the objects that were charged")
    parser.add_argument("--price-per-gib", type=parse_price, required=True)
    arguments = parser.parse_args()

    try:
        with shardwalk.scan(arguments.location) as reader:
            object_counts, byte_counts = sum_projects(save_batches(reader, arguments.manifest) if arguments.manifest else reader)
    except (shardwalk.ScanError, OSError) as error:
        sys.exit(str(error))
    if not object_counts:
        sys.exit(f"location {arguments.location!r} has no objects, so it may be mistyped")
    if not reader.summary.is_exact:
        print(f"warning: an object that was renamed during the listing may be charged twice or not at all: {reader.summary.reason}", file=sys.stderr)
    elif undecided_key_count := reader.summary.undecided_key_count:
        print(f"warning: {undecided_key_count} keys were being written at the end of the listing, and may be charged although they are deleted", file=sys.stderr)
    writer = csv.writer(sys.stdout, lineterminator="\n")
    writer.writerow(["project", "objects", "bytes", "charge"])
    for project in sorted(object_counts):
        charge = byte_counts[project] * arguments.price_per_gib / 2**30
        # As a percent-encoded path, a name is neither a spreadsheet formula nor a terminal command.
        writer.writerow(["/" + urllib.parse.quote(project), object_counts[project], byte_counts[project], f"{charge:.2f}"])


if __name__ == "__main__":
    main()
