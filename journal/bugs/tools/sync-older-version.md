# `sync` kept the headers of a version that had become current again

Found by a model, with random PUTs, delete markers and removals of the newest version in two versioned buckets, during and between syncs with `--delete`.
In 38 rounds on 24 keys, no content was ever wrong, in the bucket or in a directory. But 6 objects had other metadata than their source.

A PUT does not return the object's time, so the state had only an upper bound of it. The removal of a version makes the one before it current, with its own, earlier time. If it had the same content, the record still matched.

A record now has an interval, from 1 to 3 s before the copy began. An earlier time causes one comparison of headers, after which the record has the exact time. It never causes a copy,
because a store with other rules for its times would then be copied by every run. Versions within that tolerance, or within one second in the source, still need `--compare-headers`: a HEAD has only whole seconds.

Test: `TestOlderVersionThatReturnsInTheDestinationGetsTheSourcesHeaders`.
