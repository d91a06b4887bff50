# The test of the advice on LUKS

The store has no encryption of its own, and the manual recommends LUKS. It was tested in QEMU, with Debian's kernel 6.1, one node at 3+1, and ext4 on four LUKS2 volumes with a cheap key derivation.

| step | result |
| --- | --- |
| Load 3,000 objects, and power the machine off without a sync of the drives. | No error. |
| Search the images for a part of the keys. | None on the two encrypted drives that were searched, and 93 lines on the system drive, which has the cache directory and the log. |
| Boot with one drive locked. | That disk is offline, and `du` counts 3,000 objects. |
| Unlock and mount it. | Healthy within 20 s, without a command. `sync` downloads and verifies all 3,000. |

`/etc/crypttab` and the cost in CPU time were not tested: the machine was emulated, and had no systemd.
