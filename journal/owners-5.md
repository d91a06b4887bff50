# owners-5: a machine that takes the address of an added node does not start (open)

**Found by** an independent model that tried to break the fixes of renames and state directories.

**Symptom.** Each of 6 machines got the next one's address. Three exited with the advice to restore the order of the entries, and all reads got 503.

**Cause.** A name defaults to the host, and `CheckMembership` takes a name at another index for a changed order.

**Why it is open.** That check keeps a node from acting under the index of another. No change of it was tried, since there was no time to test one.
The error and the manual now give the remedy, which worked in the finder's one run: a name for every node that none has had.

**Test.** The script `owners/5` is expected to fail.
