# tools-4: a rotated key's new secret gets 403 for up to 5 s

**Found by** an independent model that tested the clients and connectors.

**Symptom.** Three seconds after `key rotate`, every node refused the secret that it had printed.

**Cause.** A node read the keys again for an unknown id, but not for a signature that its cached secret did not verify.

**Fix.** A mismatch waits for the same rate-limited read, and is verified again if the secret has changed. That holds for both signature versions.

**Test.** `TestRotatedSecretWorksAtOnce` in `internal/store/accesskey`.

The finder's script held in 3 of 3 runs.

**Cost.** A wrong signature for a stored key is refused up to 250 ms later, and gets 503 while the keys cannot be read.
