# A manifest's scope, and readers with bounded memory

**Problem.** `diff` of 0.2.0 reported every key that NEW lacked as deleted. On an unchanged bucket of 4 keys it reported 2 deletions
for a narrower prefix, 3 for a filter and 4 for a failed `ls`, with exit status 0. It also printed deletions before it reached an unsorted row.

## Where the scope is recorded

The options inside the file were tried on 50,000 rows, with pandas 3.0, DuckDB 1.5, pyarrow 25 and jq at their defaults.

| option for the line formats | result |
| --- | --- |
| A last line `# end`, or a last JSON object | DuckDB and pyarrow fail. pandas returns 50,001 rows, and `jq -r .key` prints a key `null`. |
| A field in the last row only | All three CSV readers fail. So does DuckDB on JSON Lines, whose schema it samples; that one had seemed harmless. |
| A fifth column in every row | All three read the CSV, with another shape. By reasoning: `read key size etag time` gets it in `time`, and a manifest without keys has no row for it. |
| An extended attribute | Not built. It survives `mv`, but not `cp`, and some file systems have none. |
| **A hidden file beside the manifest** (kept) | The manifest has the same bytes as that of 0.2.0. A pipe has no record, and `mv` leaves it behind; both give a refusal, not a wrong answer. |

Parquet has footer metadata. Its presence is no proof: pyarrow copies it to a slice of the table. A scope file can be stale too. So the record has the count
and a digest of the keys. A checksum of the bytes would not survive gzip or CRLF; a sum of key hashes does, and the listing's workers compute it concurrently.

The digest cannot tell a listing without keys from a failed `ls > FILE` on the next day, since the shell truncates the file even if `ls` never starts.
A record of 0 keys therefore applies only to a manifest that is not newer than it.

## The rule

Comparing the two scopes needs a record for OLD, which 0.2.0 did not write. Instead each key that NEW lacks is checked against NEW's prefix and patterns.
Filters by size or time allow no deletion, even if OLD has the same: an overwrite can move a live object out of them.

A stale record of OLD is only a warning. `mv current.csv previous.csv` causes one, and keys that OLD lacks cause no deletion.

Output is buffered until both sides are read. Checking NEW in a first pass would have parsed it twice, and cannot read a pipe.

### OLD without a record

Such a manifest names no bucket, so `diff old s3://another-bucket` reported its keys as deleted, with exit status 0.

| option, by reasoning | verdict |
| --- | --- |
| Always require a flag | Stops every script that has a manifest of 0.2.0, or that runs `mv current.csv previous.csv`. |
| Limit the share of deleted keys | Any threshold refuses a real mass delete, and accepts a mirror that lags. |
| Require a common key, or a common ETag | Two buckets share a `README`, and a mirror shares most ETags. |
| **Require one key with the same ETag and modification time** | Kept. A copy has another time. A bucket whose objects were all replaced needs `--allow-other-location`. |

A store that replicates modification times defeats the rule. So does, as the review noted, a client that writes an object to both buckets within one second, since listings have whole seconds.

## Parquet in bounded memory

parquet-go 0.32 allocates what a file declares: Thrift list lengths, page sizes, value counts, Snappy lengths and run lengths. By its source, its LZ4 codec
doubles its buffer on any error, without a limit. `recover` does not catch a failed allocation.

| option | result |
| --- | --- |
| Check the footer only | Fixes the 37-byte file, and none of the other declarations. |
| Validate each page before the library reads it | Not built. It needs the same parsers, and decompresses twice. |
| A child process under `RLIMIT_AS` | Not built. Its error cannot name the cause, and the limit depends on the runtime's reservations. |
| **Decode pages one value at a time** (kept), with the library's Thrift decoder and the codecs' own packages | About 650 lines in `parquetread`. |

| input | peak memory of 0.2.0 | now |
| --- | --- | --- |
| a CSV file of 300 MB with one stray quote | 1,182 MiB | 38 MiB |
| a Parquet file with 1,024 keys of 300 KB | 1,020 MiB | 40 MiB |

The reader agreed with files from pyarrow (six codecs, both page versions), pandas, DuckDB, Polars and fastparquet, of up to 1.4 million rows. fastparquet
writes a column of a row group as one page, 143 MB for those keys, so its larger files exceed the limit. It cannot read what `ls` writes. Plain
encoding would need Snappy for the same size, at [276 ns a key against 145](listing-tools.md), so the encoding was left.

Six minutes of fuzzing, 1.5 million inputs, found nothing. Flipping each of the 16,376 bits of a small manifest found one wrong result: the footer's time
unit became nanoseconds, and `--times` reported every key. The two annotations of the unit must now agree.

## Speed

3 million objects of `bench load --tiny`, 2 local nodes, tmpfs, `GOMAXPROCS=4`, on 32 AMD EPYC cores with a load average of 35 to 40. The versions ran alternately.

| wall time, s | 0.2.0 | now |
| --- | --- | --- |
| `diff` of two Parquet files | 5.33, 5.10, 4.94 | 1.69, 1.56, 1.57 |
| of two text files | 3.66, 3.78, 3.76 | 2.08, 2.09, 2.04 |
| of two CSV files | 4.73, 3.97, 4.52 | 2.96, 2.75, 3.04 |
| of two JSON Lines files | 24.2, 23.0, 23.7 | 12.6, 12.6, 13.5 |
| of a Parquet file and the bucket | 2.74, 2.64, 2.80 | 1.47, 1.31, 1.42 |
| with 3 million lines of output | 4.15, 3.81, 3.51 | 2.67, 2.55, 2.76 |
| `ls` to Parquet, median and range of 7 | 0.93 (0.81 to 1.08) | 0.95 (0.92 to 1.05) |
| to text | 0.85 (0.76 to 0.95) | 0.90 (0.75 to 1.03) |
| to CSV | 0.98 (0.84 to 1.13) | 0.98 (0.86 to 1.08) |
| to JSON Lines | 1.03 (0.93 to 1.09) | 1.02 (0.94 to 1.07) |

The new readers alone took 0.46 of the time for Parquet, but 1.07 for CSV. The rest comes from reading OLD in its own goroutine; CSV still needs 5% more CPU time.
In that earlier series `ls` to text took 1.30 s against 1.35 for 0.2.0, so its differences are within the noise.

## The nightly script

`examples/nightly_sync.sh` was withdrawn. The scope record stops its deletion after a mistyped prefix, but a comparison of two manifests never sees the
destination: a key that a failed run had copied stayed in the mirror after its deletion, and one key `a//b` stopped all copies. A pass can also miss a moved object under both names.

rclone silently skipped keys with a NUL or with its symbol U+2400, which the lists had encoded like the other control characters. The symbol is now written unquoted, and a key with a NUL is reported as not addressable.
