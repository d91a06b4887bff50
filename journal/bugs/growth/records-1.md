# records-1: a cycle of links hid the old disks' intact shards

Found by a model's test of the [recorded links](../../decisions/disks/linked-shards.md), before any release had them.

## How it showed

Keys were deleted and restored during the verification of a move, a new drive was replaced, and more than P new disks then turned out to be corrupt. Objects got 503 although the old disks had them intact, the move never ended, idle nodes used 2 to 3 cores, and `recover` hung.

## Cause

The first write W is linked to the entry E, and E to the head H. The old disks have only W. A rebuild that reaches H first links E to it, and records "E links H", the reverse of the true link.

- `setParent` kept the first source of each file, so one disk's "E links H" hid the others' "E links W". `startParentBlockRead` then alternated between H and E for ever.
- `recordLinks` replaced "E links W" on a disk that had lost only E's file. The tester's note did not name this.
- The pruning looked only at a node's neighbors, and the nodes of a cycle always have both.

Such a rebuild also explains how [link-cycle](../disks/link-cycle.md) can arise.

## Fix

A file has a set of sources, on the disk and in a repair, which tries each once. A node with a source of a higher id, which every cycle has, is pruned unless a traversal finds it on a path between two writes that have files. The rest of the cycle then falls to the old rule.

| rejected option | why |
| --- | --- |
| Record no link of a rebuild. | The script passes, but damage no longer spreads between such twins. |
| Mark the links of a rebuild as no origin. | It changes the record and the reply, and damage and pruning would still see the cycle. |
| Traverse from every node when pruning. | It is quadratic in the length of a chain, on the committer. |

## Test

`TestMoveFindsSourcesBehindACycleOfLinks`, `TestCycleOfLinksIsPrunedWithItsTwins` and `TestDamageSpreadsInACycleOfLinks`, with four broken variants. The first version of the move test missed the variant that keeps one source: only a replaced drive lacks the true link. The script failed before the fix (4 of 40 objects got 503), and held in 3 of 3 runs after it.

## Cost

No change of format or protocol. A repair from the old disks can ask for one more file for each rebuilt twin. Each pruning traverses the links of such twins; its time was not measured.
