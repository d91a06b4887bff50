# access-9: the proxy and the tools print a secret after a mistake in their settings

**Found by** an independent model's test of 0.4.0.

**Symptom.** A swapped id and secret, or an endpoint with credentials, put the secret into the log.

**Cause.** The errors quoted the id and the endpoint.

**Fix.** A malformed endpoint is quoted without its credentials and its query. A refused key is named by its id only if that has at most 20 capitals and digits, and otherwise by its source.

**Test.** `TestProxyPrintsNoMisplacedSecret` fails without it. The finder's script held in 3 of 3 runs.

**Cost.** None.

**Rejected.** `url.URL.Redacted` needs a URL that parses, which one with a slash in its secret does not.
