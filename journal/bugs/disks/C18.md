# C18: the read of a salvaged payload delayed other writes

**Found by** a model that reviewed the salvage.

**Symptom.** On a drive with reads of 200 ms, a delete of another key waited for 150 ms behind one rebuild.

**Cause.** The committer read the salvaged copy, to compare it with the rebuilt one.

**Fix.** A task does that before the rebuild is queued. The committer uses the result if the payload's location is still the same.

**Test.** `TestReadOfASalvagedPayloadDelaysNoOtherWrite` fails without the fix. No script shows the bug.

**Cost.** One more lookup for each rebuild on a disk whose index has had a salvage; not measured.

**Unchanged.** The committer still searches for the payloads of 0.2.0, which have no write id, during the first stages of a salvage. An open still looks up each promise.
