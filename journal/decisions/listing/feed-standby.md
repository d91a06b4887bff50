# A paused node, and the standby feed

Problem: with one node paused, the slowest page on the other nodes took 1.4 s against a target of 1 s.

The scenario always failed the same node, which had no special role, and a new run gave 392 ms. Pausing each kind of node 2 s into a cold wave found the cause: 747 ms for a plain node, 603 and 745 ms for write relays, and 1,612 and 1,119 ms for holders of a change feed. The worst case is a holder during staggered starts, when most blocks need revalidation. A log of slow steps showed this chain:

1. 400 to 600 ms until the holder is suspect or the call is hedged.
2. Up to 300 ms for the next holder's first poll, after which it can only say that it does not cover the position.
3. 200 ms for the owner's own revalidation, which waited for the healthy groups although one had already refused.
4. A walk, among a hundred others: every cached block was tied to the lost feed.

## Tries

48 nodes, 2 million objects, `wave --cold --duration 5s --stagger 3s`. Each of the three holders is paused in turn, from second 2 on. The host's speed changed between rounds, so compare within one.

| round | variant | slowest page on the other nodes (ms) | block walks |
| --- | --- | --- | --- |
| 1 | before | 1,011, 801, 868 | 234 to 256 |
| 1 | A: refuse without a poll, stop at the first refusal, hedge at 300 ms | 766, 917, 1,045 | 257 to 292 |
| 1 | A, and epochs travel with fetches in place of the marker read (48b6555, reverted) | 887, 707, 1,014 | 248 to 268 |
| 2 | A, and stale copies are revalidated 24 blocks ahead instead of 4 | 1,531, 1,478, 1,842 | 279 to 316 |
| 3 | A | 1,419, 1,393, 1,058 | 240 to 260 |
| 3 | A and a standby | 596, 649, 1,023 | 141 to 161 |
| 4 | A and a standby | 646, 543, 583 | 178 to 192 |
| 5 | the same, hedged at 150 ms | 392, 486, 448 | 178 to 194 |

A last comparison paused one holder three times, alternately at 2e11469 and at 3db0e65, which also has later changes to the transport: 790, 957 and 1,024 ms against 312, 306 and 300 ms. One run of `node-failure --duration 6s --stagger 3s --failing-node` with a holder gave 878 ms slowed, 522 paused and 619 killed.

Wrong guess: that the chain's length was the problem. Removing steps 2 and 3 changed nothing, because the walks of step 4 were limited by the cores. Revalidating earlier only added walks to that burst.

## The standby

While a holder is in use it makes the next node in rendezvous order poll the disks four times a second, and adds that node's position to its reports. Gateways make no extra call or connection. A hedged revalidation goes to the standby, which returns all changes since the walk, and the two feeds swap roles in that block's position. A needless hedge therefore costs no walk, which is what allows the shorter delay.

A block always enters a feed at the position from before its walk. A later position would repeat the mistake of the first proof (revalidation.md). If both nodes are lost, or the holder restarts before a block has moved, the block is walked again.

Cost: in one wave the standbys' CPU was within the spread of the plain nodes. Each holds up to 30 MB of changes.

Not built: a new holder that rebuilds the feed from the disks' logs, which needs cursors in each block; and walking only the lost group's third of a block again.
