# Parquet, escapes and diff

## Parquet

The target is 40 million keys in 10 s on 4 cores: 1 µs of CPU for each key, the network and the file system included.
One goroutine cannot encode a row in 250 ns and also write the file, so row groups are encoded concurrently (parquet-go's
`BeginRowGroup`) and committed in order. Columns are written as values, which avoids reflection for each row.

`go test -bench Encode -cpu 1 ./internal/listing/inventory`, single runs on a shared machine:

| `key` column | ns a key | bytes a key |
| --- | --- | --- |
| front-coded (kept) | 145 | 57 |
| front-coded, Snappy | 224 and 316 | 47 |
| front-coded, Zstandard | 343 | 43 |
| plain, Snappy | 276 | 55 |
| the line formats, for comparison | 202 to 220 | |

32 of the bytes are the ETag in hex. A Parquet file has its index at its end, so `--resume` is refused for it.

## Escapes in CSV

CSV has no escapes, and 0.1.0 wrote ESC and NUL raw. Percent-encoding every key, as S3 Inventory does, would have changed
ordinary keys for every existing reader. Go quoting, as in the text format, would have changed keys that start with `"`. 0.1.0 never
wrote a field that starts with `'"`, so that now marks a JSON string, and only keys with such characters are written differently.
CR is escaped too, because Go's reader, for one, turns CRLF inside a field into LF.

## Lists for rclone

`--files-from` skips lines that start with `#` or `;`, and trims spaces. It then trims slashes, so `/#a` and `/ a /` name those files.
rclone writes control characters as their Unicode symbols, which also covers a key with a line end. The client test mirrors and deletes such keys with rclone 1.73.

A comparison by size and ETag has a hole in a sync job: an object that changes while the job copies it, and changes back before the next manifest,
is never copied again. `--times` closes it, unless both changes fall into the second of the original write. It is not the default, because two buckets never have equal times.

The sync script that used these lists was withdrawn: see [manifest-scope](manifest-scope.md).
