# `ls` failed after its own process had been stopped for a minute

**Found** by an independent model's test of 0.4.0.

**How it showed.** After SIGSTOP for 65 s, 14 of 18 runs of `ls` and `diff` on a healthy cluster ended with "context deadline exceeded".

**Cause.** The stopped time counted as one attempt's latency, which used up the budget of four timeouts.

**Fix.** An attempt counts for at most one timeout.

**Test:** `TestTimeOfAStoppedProcessDoesNotExhaustTheRetries`.
