# settlements-1: `diff --changed` omitted a key that a gateway with a slow clock had reverted

**Found** by an independent model's test of the fix of [readers-4](readers-4.md).

**How it showed.** A gateway 120 s behind removed a key's newest version. `diff` listed nothing, with status 0.

**Cause.** The time of a removal is that in the write id of its retired id. A write takes its set's clock only beyond a lag of 15 minutes, and `diff` allows 30 s.

**Fix.** The first phase of a removal keeps the median clock of the replies whatever the lag, and the retired id gets at least that time. No call or field is added.

| option | result, by reading |
| --- | --- |
| Pass `MinWriteMillis` on from the head, whose loss the report named as the cause | It is zero below 15 minutes too. |
| Report at least the removed version's time | It fails if the slow gateway has also written that version. The test has this case. |
| Allow 15 minutes in `diff` | Every key that was reverted in the 15 minutes before `OLD` is listed needlessly. |

**Test.** `TestRemovalThroughASlowGatewayHasTheTimeOfTheSet` fails without the fix. The script held in 3 of 3 runs.

**Cost.** One median for each removal by id; not measured.

**Open: settlements-1b.** The start of `OLD` is the `Date` of one endpoint. If that clock is over 30 s ahead, the same key is omitted. A fix needs a set's clock in the block API, and was not tried for lack of time. A script with an injected clock offset did not show it, because `Date` ignores that offset. So `TestKnownBugChangedListLacksARemovalAfterAListingThroughAFastClock` edits the record.
