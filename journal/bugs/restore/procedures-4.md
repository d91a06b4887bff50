# procedures-4: `restore` printed that expiry was paused, and it was not

**Found by** an independent model's test of 0.4.0.

**Symptom.** After a move of sets without hash 0, a new rule deleted 20 of 20 objects.

**Cause.** Only the table that a restore of the set with hash 0 decides had the pause.

**Fix.** Any other restore decides a table with it after the adoption.

**Wrong guess.** Pausing first looked safer. A repeated command would then refuse the copies, for having adopted a later table.

**Test.** `TestRestoreOfMovedDisksPausesExpiry` fails on 0.4.0. The script held in 3 of 3 runs.

**Cost.** A move of disks now needs `lifecycle resume`. A command that is killed between those two steps leaves expiry running, and its repetition claims no pause.
