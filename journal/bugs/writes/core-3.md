# core-3: four small wrong answers

**Found by** an independent model that tested the core.

| symptom | cause | outcome | test |
| --- | --- | --- | --- |
| DeleteObjects with references to UTF-16 surrogates deleted another key. | `encoding/xml` turns each into U+FFFD. | `MalformedXML` | `TestDeleteRequestRejectsExactlyTheSurrogates` |
| A repeated completion succeeded with a wrong size or checksum. | Only the ETag was compared. | Both are compared with the stored object. Part numbers and part checksums are not stored in it. | `TestS3EdgeCases` |
| A multipart copy onto itself got 409 "replaced" after a plain copy onto itself. | That copy changes a multipart ETag, and nothing else identifies the content. | A rewrite and a copied part keep the counter of the write that stored the content, and the completion compares that too. | `TestMultipartSelfCopyOutlastsAPlainOne` |
| `If-Range` accepted `*`, a weak ETag, and the date of a second with two writes. | It shared the comparison of `If-Match`. | The first two are false. So is a date that another version may share: such a write stores the millisecond 999, which S3 responses round away. | the range cases of `s3_surface_test.go`, `TestDateIsUniqueUnlessTwoVersionsShareIt` |

The finder's script held in 3 of 3 runs. `If-Modified-Since` with a shared second still gives 304, as RFC 9110 defines it.

**Cost.** A download that resumes by such a date starts again.
