# A retirement that took longer than a heartbeat never ended

**Found by** the test for a flaw of a prototype (deferral_1), in which a checkpoint within the retirement's sync named outdated boots. The test still failed without that flaw.

**Cause.** The first step of a retirement raises the absent disk's boot. The next heartbeat showed that, so the coordinator cancelled its own session, and the next session began the
retirement again. With a backlog or a round trip of 200 ms none ever finished, and the set neither purged nor followed its logs. 0.4.0 has the same code.

**Fix.** A session that is retiring goes on while its members stay in their starts. It works off the backlog first, and stores no checkpoint within the retirement.

**Test.** `TestDiskIsRetiredBehindABacklog` fails without the fix.

**Cost.** None. Each step is still refused if another boot has changed.
