# syncs-4: more clients that report a failure as a success

Also syncs-6 to syncs-9. None is fixed; they are faults of the clients, like those of [clients-5](clients-5.md).

**Found by** an independent model that tested sync tools.

To see whether any answer avoids them, a mock failed the request in seven ways, once each: 400, 403 `AccessDenied`, 403 `SignatureDoesNotMatch`, 404 `NoSuchBucket`, 500, 503 and a closed connection.

| id | symptom | exit status against the mock |
| --- | --- | --- |
| syncs-4 | pyarrow's `copy_files` returns after a failed upload. | 0 for all seven. With `open_output_stream` in a `with` block, 1 for all. |
| syncs-6 | `s5cmd sync` and `du` succeed after a failed listing. | `du`: 0 for all. `sync`: 1 only for `AccessDenied` and `NoSuchBucket`, which would be false answers to an outage or a wrong signature. |
| syncs-7 | `aws s3 sync` and `rm` succeed although their node is paused. | Not run: a paused node sends nothing. |
| syncs-8 | DuckDB ignores the failed upload of a compressed CSV file, and counts no row for a failed `read_text`. | 0 for all seven, in both cases. A query that selects the content exits with 1 for all. |
| syncs-9 | `s5cmd cp` and pyarrow join two versions of an object that is overwritten. | Not run: each range is a request of its own without a condition, and must get the current version. |

**Outcome.** [The client page](../../../docs/user/clients.md#faults-of-clients) names each risk and a safe way. Each script is an expected failure.
