# leads-10: on two or three nodes, one wrong clock deletes multipart uploads

Also discards-7.

**Found by** two independent models, which tested leads from reading the code and the discards of disks.

**Symptom.** One node's clock stepped 8 days ahead. Of 30 uploads that were seconds old, three nodes deleted 6 to 11, and two nodes all.

**Cause.** A set's time was the upper median of the first Q disks that answered. On fewer than four nodes, one node has half of those.

**Fix.** Each node has one vote. If the first Q disks are on fewer than three nodes, the others are awaited too. An expiry takes the
lower median, so two nodes must agree, and nothing expires on the word of one node of several. Orphan marks expire by the same rule.

**Rejected.** The lower median for everything. A slow clock would then backdate a new upload, which would expire early. A start takes the upper one.

**Test.** `TestWrongClockKeepsUploadsOnFewNodes` fails without the fix. Both scripts held in 3 of 3 runs.

**Cost.** On two nodes, a wrong clock can delay an expiry. On fewer than four, the start of an upload may take a second round of calls, which waits up to about 250 ms for a stalled node.
