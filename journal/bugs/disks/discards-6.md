# discards-6: one failed read in a scrub discarded an intact index

**Found by** an independent model that looked for discards of intact data.

**Symptom.** A single read of a table failed during a scrub, and the disk discarded its index. The loss of one more drive during its catch-up took the set down.

**Cause.** Any error of the table reader counted as damage, and the scrub never verified again while it waited for its turn.

**Fix.** A wrong checksum must repeat, and a read error must last for 30 s. A scrub that has had to wait for its set verifies the index again just before the discard.

**Tests.** `TestScrubKeepsAnIndexThatIsBrieflyUnreadable`. The script that showed the bug held in 3 of 4 runs on the fix. One was inconclusive, because its injected error also hit a read outside the scrub.

**Cost.** A scrub takes 30 s longer to report a bad sector.
