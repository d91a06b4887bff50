# simulation-1: a shard file that is deleted or truncated while it is written passes for a whole one

**Found by** the model that looked for the cause of [T4](../tests/T4.md) elsewhere, by reading.

**How it showed.** At 3+1, a client pauses for 7 s in the middle of a PUT of 32 MiB. Meanwhile one disk's shard file is deleted or truncated. The PUT gets 200, and all
nodes stay ready. With one other node stopped, the GET gets 503. Had that node's drive failed before a read or the scrub, the object would be lost.

**Cause.** A disk remembers which ranges of a file its boot has written, and accepts the file if they cover it and its size is right. The next write created or
extended the file again, so both checks passed although its first half was a hole. The sample of shard files reads only their ends. Rebuilds had the same fault.
The copy of a move verifies the checksums of committed writes, but of a prepare it checked only the size.

**Fix.** Before each write but the first, the disk compares the file's size with the end of the remembered ranges, and forgets them if the file is shorter. The disk then
reports the segment as missing, and the gateway or the healer handles it like any other. A copy no longer accepts a file that it has written in part.
The payload log already had such a check.

**Test.** `TestWritesThatAShardFileHasLostDoNotCount` fails without the fix. `test/reproductions/disks/simulation-1_hole_in_shard_file.py` shows both cases on d4fb3b9, passes there with `--control`, and passed three times with the fix.

**Cost.** One `fstat` for each block of a shard file, not measured. A truncation between that call and its write, or an overwrite that keeps the size, is still
found only by a read or the scrub, like bit rot.
