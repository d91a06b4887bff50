# Reading a `scan` after a DuckDB `LIMIT` gave corrupt batches

**Found** by an independent model's test of 0.4.0.

**How it showed.** About one scan in eight gave garbage keys or a segmentation fault. The others silently lacked rows.

**Cause.** pyarrow's scanner thread outlives the query and reads on. Iteration ignored that an exported stream had taken the rows, so two threads paired headers with other bodies.

**Fix.** Once an exported stream or `read_all` has the rows, every other read raises `ScanError`.

**Wrong guess:** that overriding `read_next_batch` covers all readers. `Scanner.from_batches` uses the C++ reader directly, so the process's `read` refuses other threads too.

A tester then showed the reverse order (copies-9): iteration after `Scanner.from_batches(...).head()`. `read_next_batch` now refuses if the stream has advanced outside its own calls. Two scanners on one reader remain undetected, because neither calls Python code of the reader.

**Tests:** `test_rows_after_the_head_of_a_scanner_are_not_iterated`, `test_rows_of_an_exported_stream_are_not_iterated`. `test_complete_listing_is_read_once` used to accept an empty iteration after any consumer, and now expects the error.
