# `status --wait` did not wait for the first node

**Found** by an independent model's test of 0.4.0.

**How it showed.** Directly after `systemctl start`, as in three runbooks, the command exited at once with "none of 4 nodes answers".

**Cause.** It connected once, before its loop. It therefore also stayed with a node that had stopped.

**Fix.** It connects again after each failed request.

**Test:** `TestStatusWaitsForTheFirstNodeToListen`.
