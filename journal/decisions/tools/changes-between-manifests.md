# What `diff` cannot see in the rows

Two wrong answers came from facts that no row holds: that a key [had another version in between](../../bugs/tools/readers-4.md), and that a manifest [once had changes](../../bugs/tools/K3.md).

## A version that was removed

| option | verdict |
| --- | --- |
| Put the commit time into blocks and manifests. | It needs a new field in each record's summary, block and format, and costs every listing. |
| Give a promoted version a new time. | The time is its id, and S3 keeps it. |
| List again the keys of the previous comparison, which are the only ones that a job copies. | It doubles every copy, and `OLD` does not know its predecessor. |
| Report the retired ids. | Chosen. They exist already, in a key space of their own, so an unversioned bucket pays one read of its record. |

If the reply is partial, `diff` warns. Listing every key instead would be right, but after one large `undelete` it would copy the whole bucket on each of nine nights.

## A record that was left behind

| option | verdict |
| --- | --- |
| Fail whenever `OLD` has no valid record and deletions are reported. | Built first, and withdrawn before its commit. Eight tests of the command failed, each for a documented use: manifests of 0.2.0 and of other tools, and those that DuckDB has saved. `diff /dev/null NEW`, the first run of a nightly job, would fail too. |
| Apply the changes to the rows by default. | The rows wait in `TMPDIR`, 2.4 GB for each job on 40 million keys, and `--resume` has nothing to continue. |
| Rewrite the manifest if it has changes. | It writes nearly every manifest twice. |
| Apply a record that is found by its digests. | Two passes can have the same rows and other changes. A wrong match would then give a wrong answer, where now it gives a refusal. |
| Fail if a record nearby shows that these rows had changes. | Chosen. |

**Wrong guess.** The first form took any matching record for evidence. But on a quiet bucket `NEW` has the rows of `OLD` and changes of its own, and the rows of `--apply-changes` need no record. Both are now excluded.
