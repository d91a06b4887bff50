# leads-7: `status --safe-to-stop` approves the sources of a handoff

**Found by** an independent model that tested leads from reading the code.

**Symptom.** With slow old drives, the check approved all four old nodes at the switch. After their stop every GET answered 503.
Once the nodes were removed, it failed with "the cluster has no node named".

**Cause.** It looked only at the disks of serving sets, and the parent stops serving at the switch.

**Fix.** A set is also affected by the nodes of its parent until the handoff ends. The same mistake approved all targets just before a
switch, so each child of a running move is checked too: a disk counts only if neither its source nor its target stops. A removed node is accepted.

**Test.** `TestSafeToStopDuringAMove` fails without the fix. The script held in 3 of 3 runs.

**Cost.** During a copy, stopping more targets of one set than the parity is refused until `cluster pause`. `status --json` has
`source_nodes` and `target_nodes` for moving sets.
