# tables-8: a dead old machine blocks `recover` during a handoff

Found by an independent model that tested the fixes of restores and recoveries.

**Symptom.** An old machine died during a handoff, and two new drives were replaced, one of them its child's. `recover --without` was refused, because that disk does not answer. No data is lost.

**Cause.** A blank child serves only once its source has recorded the release. Giving the source up needs the quorum of the same set.

**Fix.** `recover` sends a waiver to each copy whose source's node is absent and named by `--without`. An unfinished copy then answers as a blank disk. After `--confirm` it starts blank, once its catch-up has found the survivors.
A finished copy starts with its data, but under a new boot number: the source has recorded no release, so a second copy of it would have the old one. The release is still sent if the source returns.
The copies of other sets only answer, so that those sets count as online.

**Tests.** `TestRecoveryGivesUpADeadSource` has an unfinished, a finished and an emptied copy, and fails in all three cases without the fix. The script held in 3 of 3 runs.

**Cost and limits.** One RPC method. With more than `P` old machines of a set down, a copy with a running source still waits for a quorum of them to have the table, unless it had seen that before its last start: `TestKnownBugTwoDeadSourcesBlockARecovery`. Empty nodes under their names end that, as the error says.
No fix was built for it, because that wait keeps the parent from ever having a quorum again beside its children.
