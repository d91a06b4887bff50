# Pages that can hold no key were served beyond parity

**Found by** the review of the grid, with `shardwalk verify --scenario beyond-parity --nodes 36 --disks-per-node 1 --set-size 4 --parity 1`.

**Symptom.** One of 732 pages got 200, 17 s after a set had lost its quorum. G1 requires 503 for all listings. That run saved no history, so the request is inferred:
the load sometimes sends a `start-after` beyond its prefix, and the test below reproduces the status for such a request.

**Cause.** A page with `max-keys=0`, or whose marker is beyond its prefix, reads no block. It read only the bucket's record, and so succeeded while the record's set had a quorum.
The content of the page was right. The bug needs no grid, only a second set that survives, which the default cluster of `verify` lacks.

**Fix.** Such a page of objects or versions also confirms the quorums, as the last page of a pass does. If that fails, it walks an empty range, which succeeds in a partial partition or reports the cause.
A proxy forwards these requests to a node.

**Test.** `TestPagesThatCannotHoldAKeyFailBeyondParity`. Each of its four requests got 200 before the fix.
