# suspects-5: a table from after 64 cold starts passes for a descendant

Found by an independent model that tested the project's own suspicions.

**Symptom.** The original restarted 66 times after the backup. Its gateway made the restored, ready cluster adopt its table, and 54 of 64 acknowledged keys became unreadable.

**Cause.** A table kept 64 cold starts, and any earlier one was assumed to be an ancestor.

**Fix.** A table also keeps 32 bits of each of the 2,000 ids before those, and `Precedes` checks them, for peers and drives alike. Beyond that, [suspects-4](suspects-4.md) prevents the deletion.

**Rejected and failed tries.** A prototype adopted such a table only while its own table set had no quorum. By reading, that fails at the next restart of the restored cluster.

**Tests.** `TestRestoredClusterRefusesATableAfterManyColdStarts` fails without the fix. The script held in 3 of 3 runs.

**Cost and limits.** Each cold start beyond 64 adds about 11 bytes to every exchange of tables. The assumption remains beyond 2,064, and for ids that an earlier release has already dropped.
