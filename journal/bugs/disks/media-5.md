# media-5: the slow failures of a drive applied to its replacement

**Found by** an independent model that tested storage, by reading. The test confirmed it; it was not run on real processes.

**Symptom.** After a drive was swapped under a running node, a read of the same range of the new payload file got the old drive's error, without reaching the drive.

**Cause.** The record of slow failures belongs to the disk's path, so that it outlasts a boot, and a new drive uses the same file numbers.

**Fix.** An open drops the record if the identity file is not that of the last open.

**Test.** `TestSlowFailuresOutlastABootButNotTheirDrive` fails without the fix.

**Cost** (by reading). A rewritten identity file also drops the record, and a slow sector is then read once more.
