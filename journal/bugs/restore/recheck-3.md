# recheck-3: a drill copy took the original cluster out of service

Found by an independent model that tested the last fixes.

## How it showed

A restored copy on other hosts replaced its nodes. It then reached the original, whose nodes all became superseded.

## Cause

The fix of [placement-4](../node-identity/placement-4.md) dialed a renamed node's former address, which in a copy is the original's.

## Fix

A dial to a former address has a TLS server name that says so. The callee refuses it unless it has an address for the caller's index, and [finds the caller there](leads-1.md). A node that the copy has added is unknown to the original, and any other is at another address.

## Rejected and failed attempts

The first fix removed the dial, on the assumption that the real nodes call often enough. They call only on demand, so placement-4 showed again. Its test had asserted that the dial fails, and so required that bug. It also did not cover the refusal of a copy.

## Tests

`TestCopyIsRefusedAtAFormerAddress`, beside the restored `TestNodeIsReachedAtItsFormerAddress`. The scripts of both bugs held in 3 of 3 runs.

## Cost

Until a copy has [recorded its new hosts](../node-identity/tables-1.md), and while one of its added nodes is down, that node's counterpart in the original logs refused handshakes.
