# gateways-1: nodes cache the check of a proxy's credential for ever (also gateways-4)

**Found by** an independent model that tried to break the fixes of the access bugs.

**Symptom.** After a rotation of the proxy's key, a node never again gave it a continuation (gateways-1). A revoked key still got one, even with a 304 (gateways-4).

**Cause.** The first fix of [access-13](access-13.md) kept both results, because the credential "permits no access". That stopped being true when continuations were added.

**Fix.** A credential is checked in each request, against a reloaded key if it does not match. Only a refusal is kept, for 5 s. A continuation comes only with content, and needs the same, still valid credential.

**Test.** `TestInvalidProxyCredentialIsCheckedAgain` fails without it. Both scripts held in 3 of 3 runs.

**Cost.** One HMAC for each proxied GET.
