# discards-9: an interrupted upgrade from 0.1.0 discarded the index

**Found by** an independent model that looked for discards of intact data.

**Symptom.** At the first start on disks of 0.1.0, the creation of Pebble's next log failed, or the node was killed there. All disks rejoined blank.

**Cause.** `pebble.Open` removes the logs that it has flushed before it creates the next. In between, the index has no `.log` file, which `checkHasLog` takes for a lost log.

**Fix.** Before Pebble removes its last log, the guard syncs an empty `flushed.log`. That covers `flushVersion1Logs` too. A log that someone else has deleted still counts as lost.

**Tried and rejected.** A marker that is written before `pebble.Open` would hide the loss of a log that has not been flushed yet.

**Tests.** `TestMigrationSurvivesAFailedCreationOfPebblesLog`. The script that showed the bug held in 3 of 3 runs on the fix.

**Cost.** One empty file in a converted index.
