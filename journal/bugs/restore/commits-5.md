# commits-5: `recover --delete-lost` kept lost objects on nodes with several drives

**Found by** an independent model that tested the latest commits. It was a gap in [tables-5](tables-5.md).

**Symptom.** After the drives of two nodes were replaced during a paused move, 11 to 15 destroyed objects were kept as possibly intact, in 4 of 8 rounds.

**Cause.** A paused move does not create its copies again, so those on a replaced drive stayed offline. Only a copy on the drive of its source was discounted.

**Fix.** A node answers that an unfinished copy has no payload if its drive is online and has no directory for it. A copy whose drive is offline, or whose directory exists, still protects an object.

**Test.** `TestUnopenedCopyLacksPayloadsOnlyWithoutItsDirectory` fails without the fix. The script held in 3 of 3 runs of four rounds each. No independent tester has checked the fix.

**Cost.** Two `stat` calls for each read of such a copy.
