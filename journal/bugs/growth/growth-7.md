# growth-7: repeated removals exceed the limit on a node's disks

**Found by** an independent model that tested growth.

**Symptom.** Of 16 nodes with 2 drives, four were removed in turn. A node then held 20, 32, 38 and 42 disks, where the limit is 24.

**Cause.** To leave room for draining nodes, every plan raised the limit from the present counts, and then used that room for splits.

**Fix.** The planner tries every tolerance within the limit first. Only a removal that has no such plan gets a higher limit, in steps, and its plan names the excess.

**Test.** `TestRepeatedRemovalsKeepTheLimitOnDisks` fails without the fix. The script held in 3 of 3 runs.

**Cost.** In that test the fullest drive ends at 1.07 times the mean instead of 1.03, with 18 sets instead of 29.
