# operator-5: the rolling restart could not change the root key

Found by an independent model that tested the operator's tools.

## How it showed

After the secrets files were edited, `status --safe-to-stop` got 403 from every node that had not restarted.

## Cause

The command signs with the file's root key, and a running node has the old one.

## Fix

If a node refuses the root key, `status` signs with a key that is derived from the cluster secret. Nodes accept it only for `GET /-/admin/status`. Whoever can derive it can already speak the RPC protocol.

## Rejected and failed attempts

Reloading the secrets file would end the old key before the operator restarts a node, which the manual does not announce.

## Tests

`TestStatusChecksWorkWhileTheRootKeyChanges`. It fails without the fix. The finder's script held in 3 of 3 runs.

## Cost

None measured. The other admin commands work only on nodes with the file's root key until the restart has ended.
