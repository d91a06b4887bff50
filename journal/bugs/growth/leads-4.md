# leads-4: a broken link or a slow clock on the first coordinator stalls a move

**Found by** an independent model that tested leads from reading the code.

**Symptom.** The move stayed at "copied 100%" while node0 did not reach one new node, or was 48 hours behind. `status` named no obstacle.

**Cause.** The other candidates waited as long as they heard the first one, whether or not it made progress. Its errors went only to the debug log.
The slow clock failed its writes, as in [leads-2](../writes/leads-2.md).

**Fix.** Each other candidate makes an attempt of its own every 10 s plus 3 s for each rank. Consensus already makes that safe.
`status` shows the last error of any coordinator if no disk is an obstacle.

One failed call also sufficed to mark a draining node as removed, although it might still serve a download. That now takes 25 s of silence, unless the node was given up.

**Tests.** `TestStandbyCoordinatorAdvancesAMove`, `TestProgressNamesTheErrorOfACoordinator` and `TestDrainingNodeOutlastsAFailedReport` fail
without the fix. Both scripts held in 3 of 3 runs.

**Cost.** During a move, each candidate asks the involved nodes for a report every 13 s or less often. The removal of a node that dies at its end takes up to 25 s longer.
