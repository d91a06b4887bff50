# The return from a second site deleted unreplicated writes

**Found** by an independent model's test of 0.4.0.

**How it showed.** The documented reverse `sync --delete` removed 50 objects and reverted one overwrite that the first site had acknowledged after the last replication. Its status was 0.

**Cause.** The procedure. A sync cannot tell an object that was never replicated from one that the second site has deleted. `TestSecondSite` replicated everything before its failover.

**Fix.** The operator lists the second site at the failover, and carries back only what `diff` reports since then. See [the decision](../../decisions/tools/runbooks.md).

**Cost.** One listing before the second site takes writes.

**Tests:** `TestSecondSite`, now with an unreplicated write, overwrite and delete; `TestKeyListOfADiffLimitsCopiesAndDeletes`. The script user-1 runs the manual's commands without a shell, so it misses the redirection; the Go test uses one, and also requires the second site's changes.
