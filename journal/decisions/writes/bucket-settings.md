# Bucket settings, and CORS on top of them

A model that ran a genome viewer against the store could not read a presigned BAM file: the preflight got a 403 that blamed the signature.
CORS needs the first setting of a bucket. Versioning and lifecycle rules will need the same storage.

## Where a setting is stored

| option | result |
| --- | --- |
| A register under the bucket's id | It needs its own copies, recovery, clean-up after DeleteBucket, and a rule for a write that races with the deletion. |
| In the bucket's record (chosen) | A change is one more slot of the name's consensus sequence. Copies, recovery, moves and the end with the bucket needed no new code. |

A record without settings keeps format 1, so nothing is migrated. Slots are never deleted, so each change keeps its value for good, on three sets. ListBuckets
used to read every slot, and now has the disks skip to each name's newest. After 600 changes of 60 KB on four local nodes, it took 2.9 ms against 2.8 ms before,
and HeadBucket 3.3 ms against 2.0 ms. Object requests and listings use the cached record, and read nothing. Removing the values of old slots was rejected:
a recovery that finds only such a slot would lose the setting.

Two shortcuts looked safe and are not:

- **Skip a change that changes nothing.** A PUT that got 503 may have left a proposal for the next slot. A DELETE that skips would be acknowledged, and the next proposer would decide that PUT.
- **Count a lost slot as overwritten at once.** The winner may be that same old proposal.

So each change retries until it has a slot of its own. The 600 changes above came from 30 threads, and none failed.

A change takes the two checks of I10 that creations and writes take, and is fenced by a recovery like a deletion. Without the fence, a delayed change brought back
a lost bucket over a new one of the same name, and hid its objects (`TestSettingFromBeforeARecoveryIsRefused`).

## How a node learns of a change

Gateways cache a record until a disk reports a fence. A preflight touches no disk, so it would never see one.

| option | result |
| --- | --- |
| Fence the generation | It fails the writes in flight, needs every set, and does not reach a preflight. |
| Read the record for each request | Anyone could cause quorum reads without a key. |
| Cache with a timeout | A script that sets rules and tests them fails now and then, and rules outlive their bucket for that time. |
| Cache for 1 s from the start of the read, and acknowledge a change 1 s after its decision (chosen) | It holds everywhere once acknowledged, without messages or compared clocks. A change takes 1.02 s. |

DeleteBucket waits only if the bucket had settings. Missing buckets and failures are cached too. Reads for unsigned requests have two rate limits, so that invented
names cannot exclude a bucket that the node has seen. They can delay the first preflight for any other bucket.

16 connections sent unsigned requests to one of four local nodes for 3 s, three times in turn, on a busy machine:

| request | CPU of that node for each | CPU of each other node in 3 s |
| --- | --- | --- |
| GET without `Origin` (403) | 47 to 56 µs | 10 to 20 ms |
| preflight of one bucket | 43 to 54 µs | 10 to 20 ms |
| preflight of a new name each time: 400 got 403, and the rest 503 | 57 to 59 µs | 50 to 70 ms |

A request without `Origin` costs one more map lookup.

If the rules cannot be read, a signed request with `Origin` gets 503 although its object may be readable. Serving it under old rules would break the bound, and
serving it without headers would give the page an error with no status, which its browser might cache.

## The proxy

It could get the rules with its lease, and apply them to the pages that it renders. That needs a second cache with a longer bound, for browsers, which do not page
through millions of keys. So it forwards a listing that has `Origin`. For its own 503 it repeats the headers of the last answer, which expose only that error.

## Differences from S3

A response that no rule allows has `Vary` too, or a shared cache could give it to an allowed origin. A preflight does not say whether a bucket without rules exists.
Origins match in any letter case, and white space around a value is removed. The other answers follow those that LocalStack's tests have recorded from S3.
