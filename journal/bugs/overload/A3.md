# A3: two refusals hid an idle node

**Found by** an independent model that reviewed the hedging policy.

**Cause.** A second refusal ended a call, so that a general overload does not multiply the calls (I19). Two overloaded nodes thus failed every page and write that asked them first.

**Fix.** One call in each hedge delay asks its remaining nodes, as a probe. The others wait for one delay, and follow only while such calls are answered.

**Tests.** The cases of two and four refusing nodes in `TestSeveralFaultyNodesAreBypassed` replace the expected failure that showed the bug.
Two tests required a lone call to stop after two refusals, which is the bug itself. `TestGeneralOverloadAddsOnlyProbesToTwoRefusals` and `TestWriteEndsAfterTwoRelaysRefuse` now bound
100 concurrent requests at 206 calls. No script shows this bug.

**Cost.** Under a general overload, `SlowDown` comes one hedge delay later.
