# admin-2: a bucket's record and its copies share their machines after growth

Found by an independent model that tested the operator's tools.

**Symptom.** After growth from 8 to 12 nodes and the loss of the added ones, a third of the buckets were gone, with their objects in undamaged sets.

**Cause.** The copies were at a fixed distance in hash order, and after a split the sets of the groups alternate. Copies were also repaired only every 10 minutes.

**Fix.** Each copy goes to the set that shares the fewest nodes with the home set, and then with the other copy. A repair follows each switch.

**Tests.** `TestCopiesAreInOtherGroupsWhateverTheOrderOfTheSets` and `TestBucketRecordsAreCopiedAfterTheFirstSplit` fail without the fix. The script held in 3 of 3 runs.

**Cost and limits.** Three scans for each set after a switch.
