"""Append to one Delta table from several processes at once, and read it back. The argument is the bucket."""

import multiprocessing
import sys

from arro3.core import Array, DataType, Table
from deltalake import CommitProperties, DeltaTable, QueryBuilder, write_deltalake

WRITER_COUNT = 6
APPEND_COUNT = 5
TABLE_URI = f"s3://{sys.argv[1]}/table"
STORAGE_OPTIONS = {"allow_http": "true"}


def append_row(row_id: int) -> None:
    # Each lost race is one retry, and an append can lose to every other one.
    properties = CommitProperties(max_commit_retries=2 * WRITER_COUNT * APPEND_COUNT)
    rows = Table.from_pydict({"id": Array([row_id], type=DataType.int64())})
    write_deltalake(TABLE_URI, rows, mode="append", storage_options=STORAGE_OPTIONS, commit_properties=properties)


if __name__ == "__main__":
    row_ids = list(range(1 + WRITER_COUNT * APPEND_COUNT))
    append_row(row_ids[0])
    with multiprocessing.get_context("spawn").Pool(WRITER_COUNT) as pool:
        pool.map(append_row, row_ids[1:], chunksize=1)
    table = DeltaTable(TABLE_URI, storage_options=STORAGE_OPTIONS)
    assert table.version() == row_ids[-1], table.version()
    stored_rows = QueryBuilder().register("appended", table).execute("SELECT id FROM appended").read_all()
    stored_ids = sorted(stored_rows["id"].to_pylist())
    assert stored_ids == row_ids, stored_ids
