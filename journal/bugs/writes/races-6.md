# The marker of a failed DELETE joined the history after later writes

Found by an independent model's test of 0.4.0. Also filed as versions-4. It is the wider form of versions-late-marker, a known issue of 0.4.0, which this ends too.

## How it showed

A gateway paused during a DELETE. Others wrote and deleted the key. After it resumed, its marker lay above their PUT, so the removal of their own marker left the key at 404: for 6 to 50 of 100 keys.

## Cause

A marker has a new key, which no promise on the head covers. A later write could see neither a commit that was still to come, nor one on an absent disk.

## Fix

A DELETE [announces](../../decisions/writes/announcements.md) its marker on a quorum before the commit. The next holder of the head's promise decides it, and disks decline an announcement that comes too late for that.

## Test

`TestLateMarkerOfAFailedDeleteDoesNotJoinTheHistory`, `TestLateAnnouncementAddsNoMarker` and `TestInterleavedVersionOperationsDoNotChangeLaterHistory`.

The first replaces the expected failure of versions-late-marker. That test held the commits of a marker's key from every node, and so also the tombstone with which the next write now excludes it. It now holds those of the DELETE's node.

## Cost

One synced round for each DELETE in a versioned bucket: 70 calls instead of 62 at 6+2. RPC protocol 7.
