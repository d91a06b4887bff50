# commits-3: a rename is not recorded if the drives appear after the start

**Found by** an independent model that tested the latest commits.

**Symptom.** That of [tables-1](tables-1.md): 19 to 21 of 40 acknowledged PUTs were lost.

**Cause.** The node looked for its entry under another name only at its start.

**Fix.** A drive that first opens later reports its entry too. A reopened one does not, because it may have received its table from a peer.

**Test.** `TestLateDriveReportsTheEntryOfItsNode` covers that report, through a function that the fix added. Only the script covers the node's use of it, and held in 3 of 3 runs.

**Cost.** None.

**Later.** [owners-5](owners-5.md) replaced that report and its test: a node now waits for a complete disk, whenever it appears, and then records its host. `TestHostIsRecordedOnceALateDriveIsMounted` covers that. `TestAddedNodeMovesToAnotherMachineAndReturns` covers the node's use of it, and fails without that call.
