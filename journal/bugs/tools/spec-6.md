# A backup on a store that lists in directory order could not be restored

**Found** by an independent model's test of 0.4.0.

**How it showed.** SeaweedFS lists `reads/1` before `reads.txt`. The second backup, the restore and `ls` failed.

**Cause.** The listings required the byte order of S3.

**Fix.** After the first inversion, the store is listed again by tokens alone, into a table that is sorted in `TMPDIR`. A repeated key fails it. `sync` can do so at any point, because it acts only after its listings. `ls`, `du` and `diff` can only if they have delivered nothing: later they fail, with the cause. Sorting every listing of another store would end their streaming.

**Cost and limits.** Each run lists such a store twice, up to the inversion. It was tested on a mock only.

**Tests:** `TestStoreThatListsInDirectoryOrderIsBackedUpAndRestored`, `TestUnorderedListingThatRepeatsAKeyFails`. `TestUnorderedListingIsSortedOrIsAnError` replaces a test that expected an error for the first page too.
