# Requests that share a canonical form

**Problem.** [access-1](../../bugs/access/access-1.md) showed two edits of a Version 2 URL that kept its signature. Reading both canonical forms for everything that they lose gave more, and each was then shown on the old code.

| what the form loses | rule |
| --- | --- |
| Version 2: the border between subresources, between headers, and between a name and its value | 403 |
| Version 2: parameters that are no subresources | 403 if the operation reads them. Others, such as a browser's cache buster, stay ignored. |
| Version 2: a second `Content-Type` | The lines are joined first, so the signature fails. |
| the border between the lines of a header | Lists are joined. Other `x-amz-*` headers get 400. |
| the order of a repeated parameter | A write gets 400. A read accepts one order. |
| Version 4: an empty header against an absent one | Empty metadata is restored. |
| Version 4: white space | 400 in `x-amz-copy-source`. Metadata keeps it, because clients send repeated spaces. |
| Version 4: whether the signature was in the query | 400 for both mechanisms together, as in S3. |

Two signed fields were also not enforced: `x-amz-content-sha256` and the CRC32 of an empty body in Version 2, and `Content-MD5` in a Version 4 query.

**Rejected.** Dropping Version 2 would break the default URLs of boto3 and s3cmd. Refusing every ampersand would break download names such as `R&D.pdf`.

**Wrong guesses.** Joining every header hid two copy sources from the check that refuses them. Refusing every repeated parameter broke a test of listings; accepting one order binds the request just as well.

**What no server can fix.** If the signer puts someone else's text into a Version 2 field, that person can split it into several fields, and the result is a valid request. The manual says to use Version 4 then.
