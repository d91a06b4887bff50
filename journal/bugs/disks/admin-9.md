# admin-9: `init --format` formatted the mount point of an unmounted drive

**Found by** an independent model that tested the operator's tools.

**Symptom.** A drive was in `/etc/fstab`, but was mounted only after `init --format`. At a later start without it, the node opened the formatted directory under the mount point, rebuilt the disk on the parent file system, and was ready.

**Cause.** The formatting never checked the mount, and a node applied its mount record only to a directory without an identity.

**Fix.** `CheckFormattable` refuses a path under a mount point of `/etc/fstab` at which nothing is mounted. A node applies its record to every directory.

**Tests.** `TestDirectoryUnderAnUnmountedDriveIsNeitherFormattedNorOpened`. The script that showed the bug held in 3 of 3 runs on the fix.

**Cost.** An operator who copies a disk to the parent file system must now delete its mount record, as for an empty directory there.
