# operators-7: a running proxy ignores a replaced authority file

**Found by** an independent model that tested the operator's tools.

**Symptom.** After all machines had been replaced, every request through the proxy got 503.

**Cause.** The proxy read its CA bundle once. The private authority's file names the hosts that it covers.

**Fix.** After a certificate is refused, the proxy loads its settings again, at most once a second, and uses changed authorities for new connections.

**Test.** `TestRefusedCertificateReloadsTheAuthorities` fails without it. The finder's script held in 3 of 3 runs.

**Cost.** The first attempt on a new node fails, and moves to another endpoint.
