# Two sites with their own certificate authorities could not be synced

**Found** by an independent model's test of 0.4.0.

**How it showed.** With `AWS_CA_BUNDLE` exported for the first site, the second-site job failed with "certificate signed by unknown authority", even with `ca_bundle` in its profile.

**Cause.** A side's profile overrode only the endpoint.

**Fix.** The rule of [field-4](field-4.md). The manual's profile now has a `ca_bundle`.

**Test:** `TestProfileOfAFlagOverridesTheEndpointAndTheAuthorityOfTheEnvironment`.
