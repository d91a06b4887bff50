# access-12: the admin API ignores some parameters

**Found by** an independent model's test of 0.4.0.

**Symptom.** A revocation of two ids revoked one, `True` was false, and `status/link` accepted anything.

**Cause.** Only the names were checked, and not on every route.

**Fix.** Every route passes through `parseParameters`, which knows the booleans and the two lists.

**Test.** `TestEveryRouteRefusesParametersThatItWouldIgnore` fails without it. The finder's script held in 3 of 3 runs.

**Cost.** `no-delete` without a value is refused.
