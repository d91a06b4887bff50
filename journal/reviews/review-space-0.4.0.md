# Review of full disks, the format versions and CI for 0.4.0

An independent model tested these parts without their author's notes, on a loaded machine.

## Full disks

| attempt | result |
| --- | --- |
| `TestDeletesFreeSpaceAfterAnotherProgramTookTheReserve` on tmpfs and ext4 | 60 of 60 runs passed, none skipped. It used to fail in 1 of 59. |
| `ENOSPC` inside a write to the payload log, with kills and power losses (`TestCrashLoopWithPartialPayloadWrites`) | 300 seeds kept every payload. |
| Four unprivileged nodes on ext4 that their user had filled; 5,424 deletes, 1 kill and 7 forced shutdowns of the file systems | No object lost, changed or returned. Writes worked again. |
| A relocation that is refused in every round, as under a quota | **Deletes freed nothing.** Fixed: [relocation-space](../bugs/disks/relocation-space.md). |
| A program of root that keeps writing | **It drained the ballast**, and the script of suspects-9 failed in 1 of 3 runs. Fixed: [suspects-9](../bugs/disks/suspects-9.md). |
| Restarts while root's deficit is too large to repay | **The third or fourth start leaves the disk offline.** Open: [suspects-9](../bugs/disks/suspects-9.md). |

By reading: a superuser's reserve that `tune2fs` raises on an exhausted file system is not noticed until space is available again.

## Versions

In a cluster of 0.3.2, one killed node was upgraded. Both sides logged "it runs an incompatible release", `status` showed that, and the new node answered 503.
Release 0.3.2 then refused the disk with "has disk format version 5", also after a kill of a fully upgraded cluster. No file of a disk changed its content or modification time.
It renames the state directory to its own name, and the next start of the new release moves it back. All 201 objects were listed afterwards.

## CI and changed tests

- With stub commands, a failure of each step failed `.ci/run`, both background steps included. Only the exit status of `go list` is ignored; `go vet` fails earlier for the same causes.
- Each step of 0.3.2 is still run, with the same or more tests. No mutation was removed, and each test behind the tags `clients`, `browser` and `packaging` matches its step's pattern. As before, CI only compiles the tag `reproductions`.
- The commits that added `t.Parallel` and `slowtest` change no assertion, seed or limit.
- `migration_identity_test.go` now checks two releases, `directory_test.go` still uses the first unknown version, and "seal is volatile" makes the same change through the new tag. The thaw in `mounttest` has a timeout of 5 minutes. All are as strict.
- The scripts' runner failed the scripts that lack an earlier release, which CONTRIBUTING.md says are skipped. Three client scripts and the stress harness still reported a crash as inconclusive. Both are fixed.
