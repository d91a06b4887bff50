# volumes-4: a quarantined file delays every start by 30 s

**Found by** an independent model that tested real ext4 volumes.

**Symptom.** Two disks of a 3+1 set had healed from a damaged inode in their index. Each later restart of the cluster cost 30 s of 503.

**Cause.** The file cannot be removed from the quarantine. Each open waited for it, since it might have payloads, and the start of that wait was only in memory.

**Fix.** Only the first boot of the new index waits for an entry whose lookup fails. Later ones look at it again, and go on.

**Test.** The restart in `TestDamagedAuxiliaryEntryDoesNotKeepADiskOffline`, whose case of a journal segment fails there without the fix. The script held in 3 of 3 runs. The first GET came after 6 s instead of 32.

**Cost.** `status` counts read errors at each start until fsck.
