# tables-8: a dead old machine blocks `recover` during a handoff (open)

Found by an independent model that tested the fixes of restores and recoveries.

**Symptom.** An old machine died during a handoff, and two new drives were replaced, one of them its child's. `recover --without` was refused, because that disk does not answer. No data is lost.

**Cause.** A blank child serves only once its source has recorded the release. Giving the source up needs the quorum of the same set.

**Fix.** None was attempted. The error now names the remedy: start a node with empty directories under the dead machine's name.

**Test.** The script `tables/8`, which is expected to fail.
