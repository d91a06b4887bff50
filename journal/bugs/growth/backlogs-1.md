# backlogs-1: after drive replacements, all gateways kept their limits low

**Found by** an independent model's test of the fix for limits-2, which caused it. It was never released.

**Cause.** The lag compared sequence numbers without their boots. A new drive's log starts at zero, so no cursor reached the heads of the old one.

**Fix.** Only a head in the cursor's boot counts. A disk also drops a stored head when it stores a sync cursor of another boot, because a deferral to that head would have lost the source.

**Test.** `TestReplacedDrivesLeaveNoLagAndNoHeads` fails without the fix.

**Cost.** After a restart of a whole set, no lag is reported before the first checkpoint.
