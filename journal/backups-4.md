# backups-4: a restore that overwrites files in place is not synced (open)

**Found by** an independent model that tried to break the fix of [operations-2](operations-2.md).

**Symptom.** A backup was written over the disks with `rsync --delete --inplace`, against the manual. The cluster accepted it. A power loss 2 s after the copy lost all 5 restored large objects. The backup itself stays usable.

**Cause.** A disk recognizes a copy by the times of two files, and this one changes neither.

**No fix was tried.** Left to try: one `syncfs` at every start, which also waits for everything else on that file system. The script is an expected failure.
