# connectors-1: the nginx example repeats an applied write

Also connectors-2, in the same file.

**Found by** an independent model that tested load balancers and connectors.

**Symptoms.**
- A node committed a DELETE, paused and was killed. nginx sent the DELETE to the next node, where it destroyed a later PUT.
- An object with a response header of 4,163 bytes always got 502, and four such GETs made nginx avoid every node for 10 s. A rolling restart could do the same.
- Behind the HAProxy example, an object with 94 metadata keys always got 502.

**Causes.** nginx regards PUT and DELETE as idempotent, so `proxy_next_upstream error timeout` repeats them after they were sent. The rest were defaults:
`proxy_buffer_size`, `fail_timeout` and `tune.http.maxhdr`.

**Fix.** Only GET and HEAD go to another node. The header limits cover every legal object, and nginx avoids a failed node for 1 s.

**Tests** (tag `clients`). `TestClientWritesAreNotRepeatedByExampleLoadBalancers` counts the deliveries to servers that die after a write.
`TestClientsBehindExampleLoadBalancers` now reads an object with 200 metadata keys and 11 KB of other headers.

The finder's three scripts held in 3 of 3 runs.

**Cost.** nginx cannot repeat only the writes that it has not sent. It needs [a preflight](tools-9.md) to avoid a dead node.
