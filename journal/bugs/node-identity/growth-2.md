# growth-2: an added node accepts another added node's drive

**Found by** an independent model that tested growth.

**Symptom.** The drives of two added nodes were exchanged. Each node created a blank disk beside the other's intact one, the set was unavailable, and `recover` offered to give both up.

**Cause.** The identity of an added node's root directory names the drive's number, but no node.

**Fix.** An empty file `shardwalk-node-N` names the node, and any other refuses the directory before it opens it. A drive of an earlier release has no such file.
It is refused if the table assigns its disks only to other nodes, and otherwise gets the file. The node must open that drive's root index to read the table, but creates no disk on it.

**Rejected.** A field in the identity file. Rewriting that file changes the stamp by which a disk notices a restore.

**Test.** `TestAddedNodesRefuseEachOthersDrives` fails without the fix. The script held in 3 of 3 runs.

**Cost.** One empty file on each drive of an added node.
