# The proxy and the block API

Problem: the direct wave on 48 servers takes 513 s, and a static server would hardly be faster, because the network carries 2.3 TB of XML with one round trip for each page. A diskless gateway on each client machine took 88 s, but it holds the cluster secret. The proxy must get the same effect with only an access key.

## Decisions

| question | chosen | rejected, and why |
| --- | --- | --- |
| How does a proxy sign tokens? | The token's MAC key is the cluster's MAC of the bucket id and epoch. Any node derives it from the token, and a proxy is given it only for real epochs. The token grew by no MAC. | A grant inside the token, bound to the listing: a second MAC, and a round trip for each truncated directory. A key derived from the access key: tokens would die with a rotation. |
| What can a client forge? | The position, the time and the listing hash of its own tokens. They affect only its own listing, as `start-after` does. | Nothing was tried for epochs: nodes raise stamps to any epoch that they see. |
| Who answers errors? | A node. Whatever the proxy cannot serve, it forwards. | Errors of its own would repeat every rule of the nodes, and would refuse the new secret of a rotated key. |
| What is a block cut to? | The widest prefix that the key may list. | The listing's prefix: directory walkers would share nothing. |
| How does a client learn the next boundaries? | One call for 240 ranges with their owners. Replies name their node, so a client learns which endpoint is which. | Boundaries in each block's reply: 100 bytes each, repeated for the whole readahead. |
| Whose clock? | The cluster's, from each report, plus the proxy's monotonic clock. | The proxy's: a slow clock would accept expired presigned URLs. |
| Paused proxy | It withholds the last byte of each write to the socket until it has polled the client's socket. | A check only before forwarding leaves the whole dial and send open to a pause. |

## The compact form

A block in memory takes about 56 bytes a key. The benchmark's keys take 25.8 in columns: 16 for the ETag, 4 for the packed time and size, and the rest for the name, from which the bytes shared with both ends of the previous name are removed before zstd. A wave on a running cluster received 25.8 to 26.0 bytes a key, all calls included. Encoding costs about 1.2 ms a block, so a node keeps the last 64 encodings.

## What running the S3 scenarios through a proxy found

A forwarder on `net/http` looked transparent, and was not:

- A PUT without a length gained `Content-Length: 0`. A node refuses the former, but the latter emptied the object.
- `Expect: 100-continue` is honored upstream only if the request has a protocol version, which a new `http.Request` lacks.
- Response headers are canonicalized, and boto3 exposes the case of metadata names.
- A truncated body got a closed connection instead of 400.

Two limits were wrong at first. MessagePack's limit on arrays also applies to byte strings, so every real block was refused; listings stayed right, because they were forwarded, and only the 1,111 bytes a key showed it. And one page in progress for every 2 MiB forwarded most requests of 200 directory walkers, although a page that waits for a barrier holds no buffer. Pages are now counted in bytes, after their waits.
