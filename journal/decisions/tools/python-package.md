# The Python package

Billing 40 million keys with boto3 took 55 minutes by extrapolation. A node spends 0.6 ms on a page and botocore about 90 ms, so the fix had to be in the client.
All figures are CPU time on a 32-core machine at a load average of 200 to 370, with Python 3.13 and botocore 1.43. Only ratios within a row are comparable.

## accelerate

The target was a sixth of boto3's time. `scripts/measure_python.py` alternates the two clients page by page and compares their results. The second and third rows are from a simpler loop.

| Step | ms a page, ListObjectsV2 | ratio | ratio for ListObjects, which has owners |
| --- | --- | --- | --- |
| Only `timestamp_parser=datetime.fromisoformat` (the prototype) | 38 of 87 | 2.3 | |
| ElementTree, then conversion by column, in a `before-parse.s3.OPERATION` handler | 14 of 98 to 109 | 7.1 to 7.7 | 5.1 to 6.6 |
| The same, registered as `before-parse.*.OPERATION` | 11 of 82 to 88 | 7.8 | 6.7 to 6.9 |
| The same in the script | 10 to 12 of 77 to 85 | 6.2 to 8.2 | 6.2 to 6.7 |
| With a test for uniform entries that allocates no tuple for each (dropped) | 11 to 15 of 91 to 103 | 6.3 to 8.7 | 6.1 to 7.6 |
| With packed entries (kept) | 7.5 to 8.4 of 104 to 109 | 13.0 to 13.9 | 11.5 to 12.4 |

- We guessed that botocore runs the most specific handler first. It runs wildcards first, so its check for an error in a 200 response parsed the whole page once more.
  The price of going before it is that a user's own `before-parse` handler sees the page without entries.
- With ElementTree, the time goes into building and freeing 6,000 to 9,000 elements, so tuning the loop over them gained nothing measurable.
- A regular expression that extracts the values would need its own rules for entities, line ends, invalid characters and comments. Packing uses one only to transpose the page: the values of each column are joined
  into one text, which expat decodes and validates. If a value contains the separator, the count is wrong and the page takes the general path. If that fails too, botocore gets the page untouched and raises its own error.
- Three details decide equality. dateutil returns `tzlocal()` instead of `tzutc()` where the local zone is named UTC. `ElementTree.tostring` writes a carriage return literally, which changed a `Prefix` in the
  remainder of the page; the random pages fail without that fix. An empty placeholder element keeps the order of the result's keys.
- The tests compare `repr` of both clients' results or errors on 2,700 random pages. Another 16,000 uniform pages with inserted fragments showed no difference.

## scan

**Transport.** Parquet has its index at the end, so it cannot stream. CSV needs an escape decoder in Python, and JSON Lines a parser for each row. `ls --format arrow` needs neither. The Arrow library adds 6.9 MB to the 58.7 MB executable.

**Renames.** Rows as read can have a renamed object under both names or neither, which is a wrong bill. The changes are known only at the end, and any row can be among them. The options:

| Option | Verdict |
| --- | --- |
| Stream the rows, and offer the changes afterwards | Every SQL query would be wrong by default. Kept as `apply_changes=False`. |
| Append rows that retract earlier ones | The old size of a row is gone by then, and `count(*)` is still wrong. |
| Spool the rows, and merge the changes at the end | The default. For 3 million keys the program took 2.2 s of CPU instead of 1.7 s, and 60 bytes a key in `TMPDIR` with front-coded keys. |

**Errors.** Arrow takes the end of a file for the end of a stream. So the file object looks one byte ahead, and returns the last bytes only after exit status 0.
`RecordBatchReader.from_batches` returns the base type, which cannot carry a summary, so the reader is a subclass of the IPC stream reader.

**What the libraries did**, all found by the package's tests before its first merge:

- A second DuckDB query on a reader returned no rows and no error. `__arrow_c_stream__` and `read_all` now refuse it. Raising from every read after the end would break loops that call `next` once more.
- `polars.from_arrow` failed on a stream without batches, so an empty listing has one empty batch.
- After `LIMIT 1` in DuckDB, 2 of 6 interpreters never exited. gdb showed a thread of pyarrow's scanner in `PyThread_hang_thread`, and the main thread waiting for it in `ThreadPool::Shutdown`.
  An exit handler now ends the listing and lets that thread finish: 32 of 32 exited. The first test for it passed without the handler; the present one holds the thread in its last read.
- That scanner has no backpressure: with a paused query it read all 448 MiB of 3 million keys. Given the capsule of `__arrow_c_stream__`, DuckDB stopped at 177 MiB with 32 threads.
  The reader cannot tell a slow consumer from `read_all`, so the manual names the capsule.

**Billing** skips the regular expression for a batch whose first and last key are in one project. With `scripts/measure_python.py --objects 1500000 --pages 20`, on 4 cores shared with other work:

| | wall time | CPU | largest process | CPU, scaled linearly to 40 million |
| --- | --- | --- | --- | --- |
| without a Parquet file | 3.8, 3.0, 2.4 s | 2.4, 2.5, 2.2 s | 186 MiB | 59 to 66 s |
| with one | 3.0, 3.0, 2.6 s | 3.0, 2.9, 2.7 s | 212 MiB | 72 to 79 s |

The scaling overstates, because 30,000 keys already take 0.8 to 1.1 s of CPU. The scaled wall times are 65 to 101 s. 40 million keys were not run.
Python's peak was 68 MiB for 1.4 million keys and 69 MiB for 3 million.
