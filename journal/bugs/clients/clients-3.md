# clients-3: a sync keeps stale content, because Last-Modified is the end of an upload

Also the fifth find of leads-9, and the lead that `ModifiedMillis` can go backwards between nodes.

**Found by** independent models that tested real clients and followed leads.

**Symptoms.** A file changed in place while `aws s3 sync` uploaded it, or an object was overwritten while `s5cmd sync` copied it to another bucket. The destination
was then newer than its source, so no later sync repaired it.

**Cause.** Every kind of write took its time after the last byte.

**Fix.** A PUT has the time at which it began, a multipart object that of its upload's creation, and a copy the time before it read its source. That alone would have caused two new faults:
- The object could be older than the one that it replaced, and `If-Modified-Since` would give a stale 304. A slower clock did that already. The time is therefore raised into the second
  after the replaced object's. Disks report that time with the reservation, from memory, and a long write also reads it.
- An overwrite that began before a copy and ended during it would be older than the copy. A streamed copy therefore checks its source at the end, and is dated before a replacement.
  With only that, the finder's script still failed in 2 of 3 runs, presumably because the overwrite ended after the copy. So a copy also leaves its time on the disks of its source, where it raises the next version's.

The version counter looked like a free bound on the earlier time. But it runs on from the fastest clock that the cluster has ever had, so it cannot stand for a time.

**Tests.** `modified_time_test.go` in `internal/store/object`.

Both scripts held in 3 of 3 runs.

**Cost.** One read for a large write, one or two more rounds for a copy, and 0.5 MiB for each disk. As on S3, a comparison of times misses an upload that began before the
previous sync or `ls --modified-since` and ended after it.
