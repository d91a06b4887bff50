# Bugs: access and isolation

| entry | subject |
| --- | --- |
| [access-1](access-1.md) | the holder of a presigned URL can remove signed fields |
| [access-2](access-2.md) | an overwrite by a `--no-delete` key is not always logged |
| [access-3](access-3.md) | unsigned stalled requests lock everyone out of a node or proxy |
| [access-4](access-4.md) | control characters reach response headers and the proxy's log |
| [access-7](access-7.md) | unsigned headers backdate objects and falsify `top` |
| [access-8](access-8.md) | behind a trusted nginx, an expired presigned GET reads later content |
| [access-9](access-9.md) | the proxy and the tools print a secret after a mistake in their settings |
| [access-10](access-10.md) | a revoked key's writes commit after a node's pause |
| [access-11](access-11.md) | one key makes a node refuse every other key's DeleteObjects |
| [access-12](access-12.md) | the admin API ignores some parameters |
| [access-13](access-13.md) | a proxy does not continue a download whose URL has expired |
| [access-14](access-14.md) | slow readers of large pages get another key's small listing refused |
| [faults-1](faults-1.md) | a hung state volume blocks every stored access key |
| [gateways-1](gateways-1.md) | nodes cache the check of a proxy's credential for ever (also gateways-4) |
| [gateways-2](gateways-2.md) | three faults of a proxy at its connection limit (also gateways-3 and gateways-5) |
| [leads](leads.md) | the leads, the known limits K21 to K23, and gateways-6 (open) |
| [loops-1](loops-1.md) | idle page loops retain large headers, beyond `--memory` |
| [operators-7](operators-7.md) | a running proxy ignores a replaced authority file |
| [readers-3](readers-3.md) | a proxy exceeds `--memory` under a wave of long keys (fixed in part) |
| [spec-8](spec-8.md) | a `--read-write` key turns versioning off by recreating an empty bucket |
| [user-8](user-8.md) | a key for one prefix reads the other prefixes of the lifecycle rules |
