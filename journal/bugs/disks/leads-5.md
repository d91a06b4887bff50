# leads-5: a drive that replaced a hung one was never opened

Found by an independent model that followed the leads of earlier testers.

**How it showed.** After `umount -l` of a hung drive and the mount of a new one, the disk stayed offline until the old calls returned.

**Cause.** One goroutine opens a path, and it waited for the close of the old boot. Healing likewise waited for the tasks of that boot.

**Fix.** While a drive hangs, the watchdog reads the kernel's mount table. Once another device is mounted there, it fails every further call by path of the old boot, and starts a new supervisor. Healing waits for at most 10 s for the tasks of an earlier boot. Pebble remembers its locks by name, so the successor spells the lock's path differently.

**Tried and rejected.** Abandoning the boot at the unmount was rejected: the same drive could be mounted again, with a write of the old boot still pending. So was a `stat` of the path, each of which could block another thread.

**Tests.** `TestNewDriveIsOpenedInPlaceOfAHungOne` uses a frozen ext4 file system. `TestNewBootCatchesUpBesideABlockedTaskOfTheOldOne` covers healing. Both fail without the fix.

**On the real programs.** The script held in 3 of 3 runs.

**Cost and limits.** The old boot keeps its threads, descriptors and memory until its calls return.

**The rest.** A symbolic link that was pointed at another drive went unnoticed, because the path was resolved only at an open. The watchdog now resolves it again, in one goroutine at a time. `TestSymbolicLinkIsFollowedFromAHungDriveToANewOne` fails without that. If the hung file system blocks even an `lstat`, only a new mount at the old mount point is noticed.
