# relays-1: real clients' dates looked like delays

Also relays-2, -3 and -5. The fix of [syncs-11](syncs-11.md) caused them, and no release had them.

**Found by** an independent model that tried to break that fix.

The wrong guess was that a client has one clock, and dates each request when it sends it.

| id | symptom behind a load balancer | cause | fix |
| --- | --- | --- | --- |
| 1 | samtools lost its output after a rolling restart, or a delete of its key. | htslib signs with one date for a minute. | Requests of multipart uploads are exempt. |
| 2, 3 | The JavaScript SDK with a clock that was ahead could not overwrite a key, and on a busy cluster not write a new one. | It corrects its clock after its first response, and the earlier sample stayed. | A delay is at most the date's age by the node's own clock. |
| 5 | On a machine that was 10 s behind, the AWS CLI got 503 once that SDK had run. | Only one of the two corrects its clock. | The first word of `User-Agent` tells them apart. |

**Test.** `TestOldDatesOfClientsWithoutADelayRefuseNothing` fails for each cause without its fix. The four scripts, and that of syncs-11, held in 3 of 3 runs.

**Cost.** The protection of syncs-11 no longer covers parts and completions, and shrinks by the lead of a client's clock.
