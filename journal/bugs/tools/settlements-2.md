# settlements-2: `sync` trusted a record that 0.4.0 had saved for an untrusted file system

**Found** by an independent model's test of the fix of [rechecks-6](rechecks-6.md).

**How it showed.** After one run of 0.4.0 on tmpfs, no later store through a mapping was copied, with status 0.

**Cause.** The file system was checked only when a record was saved.

**Fix.** It is also checked where a record is used. The walk of a directory notes each name whose trust differs from its parent's, so a mount within the tree and a file that is bind-mounted count. The planner ignores the record of such a source file. The check on saving stays, because a later run may see the same inode through a trusted mount.

| option | result, by reading |
| --- | --- |
| A new format of the state | Every file on a trusted file system is hashed again, and objects without an MD5 are copied again. |
| Check only the top directory | It misses a mount within the tree. |
| Mark the file's ETag | `Stat`, `Open` and `Publish` must then all know the file system. |

**Tests.** `TestOverwriteThatKeepsTheTimeIsCopiedWithoutChangeTimes` and `TestRecordsAreIgnoredOnlyForFilesOnAnUntrustedMount` fail without the fix. The script held in 3 of 3 runs, with a state of 0.4.0.

The tester had also found the first test weakened: its fake refused the flush, so nothing checked the list of trusted types. The fake now gives only the type, for FAT, exFAT, FUSE, tmpfs, ramfs, an overlay and an unknown one. With FAT and FUSE added to the list, their cases fail.

**Cost.** One `fstat` for each directory, and one `fstatfs` for each device; not measured. The state's format is unchanged.
