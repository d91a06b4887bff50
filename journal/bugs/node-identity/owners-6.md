# owners-6: the machine of a drill under an earlier release revokes keys of the original (open)

**Found by** an independent model that tried to break the fixes of renames and state directories.

**Symptom.** As in [runbooks-1](../restore/runbooks-1.md), with a drill under 0.3.0 or 0.3.1 and an upgrade before the machine is added.

**Cause.** Those releases wrote no owner record, and a node trusts a directory without one.

**Why it is open.** An added node that is upgraded during a real restore has the same files, and its revocations must stay in force. These designs lost by reasoning, and none was built:
- Ignoring or refusing every such file of an added node affects each ordinary upgrade.
- Doing so if the drives are blank, or the table lacks the node: late mounts and a backup from before the addition look the same.
- Renaming the file in `init --format`: with the package, only the service has `STATE_DIRECTORY`.

The manual now says to empty the state directory of a machine before it is added.

**Tests.** `TestKnownBugAddedMachineAppliesTheRevocationsOfADrillByAnEarlierRelease` and the script `owners/6` are expected to fail.
