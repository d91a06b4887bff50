# Two consumers of one scan shared its rows

Found by an independent model, before the release of the Python package.

**How it showed.** Two streams that were exported from one reader before either was read returned 400,000 and 0 rows, without an error.
DuckDB exports one for each scan in a query, so a `UNION ALL` of two selections failed with `Invalid flatbuffers message` or a like error in 11 of 16 runs, and with the intended error in the rest.
After `next(reader)`, `SELECT count(*)` returned 380,000 of 400,000. `duckdb.sql` with the reader as a variable answered self-joins correctly; `execute`, `register` and views scan twice.

**Cause.** Every export was the same C++ IPC reader, which is not thread-safe. The check for a second query ran at the export, and compared the offset with that of the first export, not with the start of the rows.

**Fix.** Each export is a generator that takes a lock at its first read, and never releases it. `read_all` takes the same lock. Both refuse a reader of which any batch has been read.

**Tests.** `test_only_one_exported_stream_gets_rows` and `test_partly_read_listing_is_refused` fail without the fix. `test_query_with_two_scans_raises` fails only when the two scans overlap.

**Not covered.** `Scanner.from_batches` and `Table.from_batches` only ask for the next batch, so a second one is empty, as for any reader.
