# A late answer made the status page healthy during an outage

**Found by** a model that used the store as a new user, with the page open in a browser.

**Symptom.** The page showed "stale" during an outage, and turned back to "healthy" when an answer arrived that was 11 s old.

**Cause.** The page timed only the silence between answers. Any answer restarted that timer, however long it had been on its way.

The same mistake was in four more places:

| where | how an old status passed for a new one | fix |
| --- | --- | --- |
| the page | A slow answer ended the stale state. | An answer counts as current only within 4.5 s of its request. A later one is still drawn, under the stale banner. |
| a sleeping computer, a hidden tab | Timers and the monotonic clock stop. | The longer of the monotonic and the wall time counts, and the page checks when it becomes visible. |
| the node | A prompt request joined a round of calls from before a pause of the node. | A request joins only a round that is at most 3 s old. |
| `time` in the status | It was the end of the round. | It is the start. |
| `status --check`, `--safe-to-stop`, `--rejoined` | They passed on an answer of any age. | They fail after 10 s, and `--wait` asks again. |

**Rejected.** Comparing the status's `time` with the browser's clock: the two may differ by minutes. Aborting the request after 5 s: an overloaded cluster would then show no data at all.
The limit is 4.5 s and not 5 s because a request starts 0.5 s after the last answer, so an answer in between would end a stale state that had just begun.

**Tests.** `TestBrowserStaysStaleAfterALateAnswer` holds the answers in a relay, and fails with the former script. `TestRequestJoinsOnlyARecentRound` and `TestChecksRefuseALateStatus` cover the node and the command.
