# tables-6: no `ca.crt` covered the names of `server --s3-domains`

Found by an independent model that tested the fixes of restores and certificates. It was a regression from the fix of [S1](S1.md).

## How it showed

With an IP address in that flag, clients refused each node even under a newly printed `ca.crt`. A host with a trailing dot was refused, and a node name with two dots in a row made `certificate` fail.

## Cause

The constraints came only from the cluster file. Only they dropped a trailing dot, and they took every node name for a host name.

## Fix

`certificate` takes the same flag. Both certificates drop the dot, and a name that no client can use is left out.

## Rejected and failed attempts

Leaving such addresses out of the default certificate would break clients behind a TCP load balancer, which send no server name and arrive at the node's own address.

## Tests

`TestCertificateCoversTheHostsAndTheDomainsOfItsFlag` and two cases of `TestEncodedCertificateIsValidOnlyForItsNames` fail without the fix. The project's copy of the script passes the flag to `certificate`, and held in 3 of 3 runs. The finder's does not, and cannot hold.

## Cost

An operator who uses the flag must repeat it.
