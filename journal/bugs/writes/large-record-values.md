# A node never caught up after many large CORS changes

**Found by** an independent model that looked for code that assumes small records. Since [bucket settings](../../decisions/writes/bucket-settings.md), a record can have 64 KiB.

**Symptom.** One of four local nodes was killed during 720 changes of 65 KB. 60 s after its restart it was still not ready, and the set could lose no further disk. No warning was logged.

**Cause.** Replies with changes were bounded by a count, 2,048 for healing and 4,096 for a move. A change stores its value as a proposal and as a decision, so such a
reply exceeds the 64 MiB of a message, and each retry asks for the same one.

| read | bound before | now |
| --- | --- | --- |
| scan | 1 MiB | unchanged |
| export of records | 256 records, so 16 MiB | unchanged |
| change log | a count | also 4 MiB of values, and `HasMore` continues it |
| lookup of keys | 2,048 keys, so 128 MiB | also 4 MiB, and `Next` continues it |
| repair of the copies of bucket records | every slot of every name, in memory at once | the newest slot of each name |

With the fix, the same cluster was healthy within 6 s. Both new bounds exceed any page of objects, so those are read as before. Lower counts would have slowed every catch-up.

**Tests.** `TestDiskCatchesUpWithLargeValues` and `TestLookupOfLargeValuesVisitsEachKeyOnce` drop messages above 8 MiB, so that 150 records suffice. `TestRepairOfCopiesSkipsOlderSlots` counts bytes.

## Recovery

A recovery sent the bucket records that it restores in one message. With 2,300 buckets with the largest rules on two sets, that had 74 MB, and
`shardwalk recover --confirm` failed with no way around it. It now sends parts of 4 MiB, and a disk acts only once it has all. The same recovery then took 3 s.
The test is `TestRecoveryRestoresMoreSettingsThanOneMessageHolds`.
