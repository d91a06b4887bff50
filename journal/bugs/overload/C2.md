# C2: refusals took the cores of the admitted requests

**Found by** the benchmark of bursts on 48 servers. An independent model then showed it with 3,500 closed loops on one node with one core.

**Cause.** A refusal is immediate, so clients that retry at once spin.

**Fix.** A pool answers 1,000 refusals a second for each core at once, and delays further ones by up to 1 s. Delaying every refusal was rejected by reasoning: in an open loop, each holds another connection.

**Test.** `TestClientsThatRetryAtOnceAreRefusedAtABoundedRate`: 58,574 refusals without the fix, and at most 900 with it.

**Results.** The rate of 3,500 clients over that of 128, on a loaded machine: 0.28, 0.35 and 0.38 before, alternating with 0.71, 0.89 and 0.72 after. Three later runs on busier cores gave 0.63, 0.44 and 0.64.

**Still open.** One of those six runs is below half, so `TestKnownBugBurstLowersTheThroughput` stays. The open loop on 48 servers could not be run again. By arithmetic its nodes stay below the paced rate, so this fix would not help it.

**Cost.** A refusal can take 1 s longer.

**Later.** The paced rate now follows the admitted requests ([overload-admission](../../decisions/overload/overload-admission.md)). The same ratio was 1.29, 1.17 and 1.00 on a loaded machine, and the test is now `TestBurstKeepsHalfOfTheThroughput`.
