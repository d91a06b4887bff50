# suspects-13: one wrong clock refuses valid tokens, and accepts expired ones

**Found by** an independent model that tested the project's earlier suspicions.

**Symptom.** With one node 14 minutes ahead and one 14 minutes behind, tokens of 100 s got 400, and tokens of 16 minutes got 200.

**Cause.** A token's age was the difference between the wall clocks of two nodes.

**Fix.** A node compares its clock with the medians of one set's nodes, and corrects a difference of 5 s or more (`node/token_clock.go`).
It issues and checks tokens by that time, and gives it to proxies. A sample lasts 5 s, is renewed in the background, and is void after a step of the node's clock.

A sample that overrules the node lasts only 1 ms. When all clocks are set in turn, the first node is outvoted for a moment, and would otherwise keep the old time for 5 s.

**Two nodes** cannot outvote each other, and at first each kept its own clock. But an age needs only a common clock, so all nodes now take the lower median. `TestTwoNodesAgreeOnTheAgeOfAToken` fails without that.
The upper median would expire every token as soon as one clock jumps ahead; with the lower one, a clock that jumps back only lets tokens last longer.

**Not covered.** If the earlier of two clocks is set forward, tokens in use age by that step, and can get the explicit error early (`TestKnownBugCorrectionOfOneOfTwoClocksExpiresAValidToken`).
A token holds one time, so this looks the same as time that has passed. A monotonic clock would tell them apart only until a restart, across which a token must work too.

**Test.** `TestWrongClocksDoNotChangeTheAgeOfAToken` fails without the fix. The script held in 3 of 3 runs. The scenario `tokens` of `verify` already moved every clock, and is unchanged.

**Cost.** A node that lists calls one set every 2.5 s. The first page after 5 s without one waits for that call, and so does nearly every page on a node with a wrong clock. The token's format is unchanged.
