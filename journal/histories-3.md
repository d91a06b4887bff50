# histories-3: a disk with a new index waits for a sync of its whole file system (open)

**Found by** the [last history check](final-check-0.3.2.md), while other tests saturated the machine's only drive.

**Symptom.** After `disk replace` or `recover`, disks stayed offline for 2 to 5 minutes, and `status` said that their drive did not respond. They returned by themselves. Three runs missed their deadlines.

**Cause.** A new index has no stamp of [operations-2](operations-2.md), so its disk counts as restored. Above 256 files it calls `syncfs`, which also waits for the writes of other programs.
The failed runs were not traced. The script delays only that call, and shows the same state on 0.3.2 and 0.3.1, but not on 0.3.0 or in its control, in one run each.

**No fix was tried,** because none could have been tested independently before the release. Left to try: skip the sync if this process has already opened the directory under the same identity file.
That covers `disk replace`. A disk that was withheld since its start may hold restored files, and needs the sync. The script is an expected failure.
