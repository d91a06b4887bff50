# Listing versions, and undelete

A versioned bucket keeps its current objects (heads) where a plain bucket does, and its history (entries) in a hidden bucket.
ListObjectVersions has to merge the two without missing a version that moves between them.

## The merge

| option | result |
| --- | --- |
| A page of heads, then a page of entries, merged up to the lower end (the first design) | Rejected on paper. After a recursive delete every head is a tombstone, so each page of versions would pass all of them to the end of the prefix. That is quadratic, in exactly the case that `undelete` exists for. |
| Both at once | It saves a barrier, and misses a version that is archived and replaced between the reads. With entries from the start of the page, `TestVersionPassMissesNothingUnderWrites` fails on its first seed. |
| A block of heads, then the entries up to that block's end (chosen) | A page passes only its own tombstones (`TestVersionPagePassesOnlyItsOwnTombstones`). Both sides use the ordinary reader, with its routes and fallbacks. A second pass over 100 keys with 350 records scanned 99 to 177 records, against 4,400 without blocks. |

- **`IsLatest` after a removed marker.** A page starts at the entry of its `version-id-marker`. If that exists, nothing after it is the latest. Only if it is gone does the page read the key's first entry.
- **Delimiters.** An entry's name has an escaped key and a hexadecimal suffix, which a delimiter such as `a` or NUL would match. Those are not passed to the disks, and the merge seeks past each common prefix by itself.
- **The proxy forwards these pages.** Its lease does not say whether a bucket is versioned, and it would list only heads. Unversioned buckets thereby lose its cache for this one operation.

## Measurements

`bench scenario versions --objects 30000 --concurrency 256 --listers 32 --duration 3s`, on 4 nodes with 2 disks each (6+2) on tmpfs. Client and servers had 8 cores to themselves, on a machine whose other cores were busy.

| | plain | ten old versions and a marker for each key | ratio |
| --- | --- | --- | --- |
| ListObjectsV2 without writers, pages/s, in turn | 6,967, 7,304, 8,081 | 7,740, 7,339, 7,745 | 1.11, 1.00, 0.96 |
| server CPU of a first PUT, ms | 0.75 | 2.01 | 2.7 |
| of an overwrite | 1.00 | 3.66 | 3.7 |
| of a DELETE | 0.76 | 3.95 | 5.2 |

One cold pass over the 360,000 versions took 2.7 s. Sixteen passes at once took 6.8 s, and scanned 170 records each.

## Promises made every change unstable

With 500 writes a second, the same run fell to 1,816 pages/s on the versioned bucket, against 5,479 on the plain one. The dearer writes looked like the explanation, but there were also 34 block walks against 4, and 267 scanned records for each page against 3.

A feed does not count a disk's report of a change that a promise may have excluded. The disk's bound for that was its highest promise, for any key. That was harmless while promises were rare. Every versioned write takes one,
so nearly every change lay below the bound, in every bucket of the set, and needed a quorum read. A block with over 128 of those is walked again.

The bound now rises only when a record is actually contested, and starts at the highest promise after a restart.
Three cold waves of each kind ran in turn on the same rig, with 100,000 keys without history, 32 listers and 500 writes a second, for 4 s each:

| | block walks | scanned records for each page | pages/s |
| --- | --- | --- | --- |
| versioned, before | 20, 31, 24 | 146, 219, 70 | 931, 957, 1,910 |
| versioned, after | 10, 10, 10 | 58, 20, 60 | 1,336, 2,386, 1,238 |
| plain, after, with other keys | 13, 14, 13 | 16, 8, 17 | 2,980, 4,446, 2,876 |

The repeated walks are gone. The rates vary too much to show a gain, and the versioned wave still has only 0.43 to 0.54 of the plain one's. The writes' CPU time is the likely cause, but no profile was taken.
The wave at 3,000 versioned writes a second has not been run on the 48-node rig.

## undelete

- **It copies, and removes no marker.** Removing the marker is cheaper and keeps the time, but needs the permission that destroys history, and cannot be made conditional on the key's being absent.
- **A multipart ETag depends on the parts,** so such a version is copied in its own parts. Otherwise every sync and audit would take the restored object for a changed one.
- **A 412 after an unanswered attempt** may come from that attempt, so the ETag decides between `restored` and `exists`.
- **Listed times are whole seconds,** so the interval includes both bounds' seconds. The check that the bucket was versioned throughout uses the exact times.

## Found by a client

rclone's `--s3-version-at` found no version at a time after its upload had ended. In the first second after versioning was enabled, a new object's time was raised to the second after the enabling time, which was up to 1 s ahead of the clock. The enabling time now ends a second, which has passed when the request returns.
