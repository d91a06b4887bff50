# syncs-2: clients mishandle a response that the proxy cuts

Also syncs-3 and syncs-5.

**Found by** an independent model that tested sync tools.

| id | symptom, after one node was killed; each client exited with 0 |
| --- | --- |
| syncs-2 | `s5cmd cat` printed a truncated object. |
| syncs-3 | DuckDB appended its retry to a partial listing page, and had files twice. |
| syncs-5 | `mc mirror` copied nothing, and `mc diff` showed no difference. |

**Cause.** The faults are the clients'. The proxy supplied the trigger, because it aborted its response although other nodes could answer.

**Fix.** The proxy reads a document whole before it answers, and repeats the read if it breaks off. For an object it repeats the same request, checks status, ETag, date, range and length, and skips what it has sent.

**Other options.** A new `Range` with `If-Match` would skip nothing, but SDKs sign their `Range`, and the proxy need not have the key. A page cannot be continued, because a second one may differ.

**Tests.** `TestResponseThatBreaksOffIsTakenFromAnotherNode` fails without the fix. Each script held in 3 of 3 runs.

**Cost.** Up to 16 MiB of the proxy's memory, and a forwarded page starts only when it is whole. A continued download fetches up to 256 MiB twice.

**What remains.** The proxy still aborts beyond those limits, after three failures, or if the object has changed. Without it, a cut connection or a stalled consumer triggers the same faults: syncs-2b, syncs-3b and syncs-5b are expected failures.
