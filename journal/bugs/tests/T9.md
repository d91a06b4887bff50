# T9: three scenarios were changed after they failed

Found by a model that reviewed the journal.

| scenario | change | judgement |
| --- | --- | --- |
| `clock-skew` | It exempts expired tokens, and its final listing stays on one endpoint. | Two thirds of its clocks are an hour wrong and all jump, so no node can know a token's age. But the exemption left tokens unchecked under any wrong clock, and hid [suspects-13](../listing/suspects-13.md). |
| `paused-gateway` | Its deletes go only to running nodes. | The test was wrong: a stopped process answers nothing. Each delete is still sent and required. |
| `swapped-disks` | One phase became two, and an empty one was removed. | The test was wrong: it required 99% of no requests. Both phases keep that bound. |

The new scenario `wrong-clocks` has the same jumps and kills, with the clocks of `P` nodes wrong. It exempts nothing, and its final listing changes endpoints.
