# tentative-1: a renamed node could not return to a former machine with the same address

**Found by** an independent model that tried to break the fixes of renames and swapped drives, like [tentative-2](tentative-2.md) and [tentative-3](tentative-3.md). None of them loses data.

**Symptom.** The former machine exited with "NAME is still running", although the newer one was stopped. That return worked in 0.3.0, which records no renames.

**Cause.** It dialed the address in the table, reached its own listener, and took that for its successor.

**Fix.** A handshake that shows its own process id counts like one that shows [another node](rejoins-3.md). The other conditions of [commits-2](commits-2.md) and [commits-2b](commits-2b.md) still apply.

**Failed try.** A second probe for the own id doubled the wait at a paused listener, from 3 s to 6 s. One probe now answers both questions.

**Tests.** `TestSuccessorIsStoppedIfAnotherKnownProcessHasItsAddress` fails without the fix. The script `tentative/1` showed the bug before, and held in 3 of 3 runs.

**Cost.** None.
