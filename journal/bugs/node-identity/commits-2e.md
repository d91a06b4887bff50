# commits-2e: one silent check made a running successor count as stopped

The rest of [commits-2b](commits-2b.md).

**Found by** a model that fixed other bugs, by reading.

**Symptom.** In a wide cluster a successor mostly calls one peer. For a few seconds after that peer has restarted, no node has a record of a call, and a waiting former machine could take the node.

**Cause.** The former machine waited 5 s only once, and then acted on the first silent check.

**Fix.** It checks from its first quorum on, and proposes only after checks that span 5 s have all been silent.

**Test.** `TestFormerNameIsRefusedAfterABriefSilenceOfTheSuccessor` fails without the fix. It drops the exchanges for 2 s in a narrow simulated cluster; a wide one was not run.

**Cost** (by reading). A return takes up to 5 s longer if the successor has only just stopped, and asks all nodes about ten more times.
