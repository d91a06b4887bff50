# A given read-only key was replaced by the root key

**Found** by an independent model's test of 0.4.0.

**How it showed.** On a node, with `AWS_ACCESS_KEY_ID` naming a read-only key and no endpoint, `sync --delete` deleted 20 of 20 objects.

**Cause.** Without an endpoint, `openEndpoints` took the endpoints and the key from the cluster file, whatever credentials were set.

**Fix.** The local cluster supplies its root key only if no credentials are configured. If both the system's cluster file and a `shardwalk dev` in the current directory exist, the command stops. The same mistake elsewhere: with only one of the two key variables set, the SDK went on with the default profile's key. That is now an error.

A tester found that the SDK's other names, such as `AWS_ACCESS_KEY`, still led to the root key (copies-12). The check now asks the SDK.

**A trade-off.** Counting the default profile for a `shardwalk dev` in the current directory would break the quick start for everyone who has an AWS account, so it counts only for other clusters.

**Test:** `TestLocalClusterUsesTheRootKeyOnlyIfNoKeyIsGiven`.
