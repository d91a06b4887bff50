# core-3: four small wrong answers

**Found by** an independent model that tested the core.

| symptom | cause | outcome | test |
| --- | --- | --- | --- |
| DeleteObjects with references to UTF-16 surrogates deleted another key. | `encoding/xml` turns each into U+FFFD. | `MalformedXML` | `TestDeleteRequestRejectsExactlyTheSurrogates` |
| A repeated completion succeeded with a wrong size or checksum. | Only the ETag was compared. | Both are compared with the stored object. Part numbers and part checksums are not stored in it. | `TestS3EdgeCases` |
| A multipart copy onto itself got 409 "replaced" after a plain copy onto itself. | That copy changes a multipart ETag, and nothing else identifies the content. | The refusal stays, and its message names the ETag. | none |
| `If-Range` accepted `*`, a weak ETag, and the date of a second with two writes. | It shared the comparison of `If-Match`. | The first two are false. A date still matches: RFC 9110 lets a client send one only if its response came in a later second, and any later write has a later date. | the range cases of `s3_surface_test.go` |

The finder's script still reports the third row, and the date of the fourth.

**Cost.** None.
