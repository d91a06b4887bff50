# operator-6: `status` counted a node that was shutting down as healthy

Found by an independent model that tested the operator's tools.

## How it showed

While node 0 drained an upload after SIGTERM, `--safe-to-stop node1` succeeded. Stopping node 1 then took the set down.

## Cause

A draining node keeps its disks and RPC up, and its report did not know of the shutdown.

## Fix

From the signal on, the node answers the status call with an error, so it counts as unreachable. The check comes after the call's sampling second.

## Tests

`TestNodeThatDrainsItsRequestsIsNotHealthy`. It fails without the fix. The finder's script held in 3 of 3 runs.

## Cost

The traffic of a draining node is missing from `top`. `disk replace` and `disk retire` still count its disks, which keep their data: as after any stop that follows those commands, the set then waits for that node.
