# operator-1: listings stay frozen after a restore

Found by an independent model that tested the operator's tools; also reported as connectors-6 and connectors-13 by one that tested the connectors.

**Symptom.** After a restore, new passes omitted 785 to 898 of 900 acknowledged keys and listed deleted ones. It needed a proxy that kept running, or one resumed token.

**Cause.** A block serves a pass if its stamp is at least the pass's epoch, which assumes that version counters never fall. Restarts, recoveries and fast clocks put them ahead of the time, and a restore takes them back.

**Fix.** Blocks, saved files and a node's highest known epoch belong to one history id, which changes with each cold start. A node takes an epoch from a token or a grant only after it has checked it against the marker. A token that is ahead continues under a new epoch, and such a grant is refused. A proxy keys its views and grants by the id in its report.

**Rejected and failed tries.** A prototype checked only the stamp of a saved file. By reading, that fails once the counters pass the stamp during a pass, and it misses the memory of a running gateway. Raising the marker above the old epoch would not reach the blocks that a proxy holds. The first try left excerpts without the id, so none was reused; `TestRepeatedPollScansNoTombstone` caught that.

**Tests.** `TestListingsAreCurrentAfterARestore` has a proxy, a token, saved blocks and a gateway as the survivor; all four fail without the fix. The three scripts and the token variant each held in 3 of 3 runs.

**Cost and limits.** A gateway reads the marker once for each epoch above the highest that it knows. Saved blocks have format version 3, and are walked again after a cold start. A proxy of an earlier release still needs a restart after a restore. The first version of the fix caused [tools-7](../tools/tools-7.md).
