# The request log and usage by key

## Problem

A recursive delete left no log line, and no metric named a key or a bucket.

## Decisions

- Lines are written synchronously when the request ends. A buffer would lose the last deletes in a crash, and would need a rule for when it is full.
- DeleteObjects writes a line for each key. One line of 1,000 keys can reach 1 MB, and is harder to search.
- The lines bypass the log level, so that a quieter log does not silently end the audit.
- Counts stay in memory. Only a key's last use is stored, because "never used" after a restart would invite revoking a live key.

## Cost

Server CPU for each request in microseconds, with `s3.request_log` at `none` and `all`, three runs each, alternately. 4 nodes on 16 cores
of a busy AMD EPYC machine, 256 closed loops for 4 s, data and log on tmpfs.

| request | not logged | logged | rate, logged over not logged |
| --- | --- | --- | --- |
| DeleteObject of an absent key | 268, 265, 309 | 269, 292, 326 | 1.00, 0.99, 0.97 |
| cached page | 261, 238, 279 | 251, 282, 313 | 0.97, 0.86, 0.93 |
| HeadBucket | 191, 177, 214 | 196, 220, 241 | 0.95, 0.87, 0.85 |
