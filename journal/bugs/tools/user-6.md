# `sync` uploaded a nested state, and then could not download that prefix

**Found** by an independent model's test of 0.4.0.

**How it showed.** A restore of `backup/` added `p001/.shardwalk/lock`, and each later sync of `p001` failed.

**Cause.** The state was left out only at the top.

**Fix.** The files of a state are recognized by their names, at any depth. They are neither copied from a directory nor deleted. Leaving out every nested `.shardwalk` would silently drop users' keys under that name.

**Cost and limits.** Keys that 0.4.0 has uploaded must be deleted by hand.

**Tests:** `TestStateOfASubdirectoryIsNeitherCopiedNorDeleted`.
