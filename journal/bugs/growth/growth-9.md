# growth-9: one hung drive stops a move, and its node's healthy drives

**Found by** an independent model that tested growth.

**Symptom.** A drive whose reads never returned was retired, and the cluster grew. The new disk on that node's other drive stayed
in "catching-up", and the move never ended.

**Cause.** `heal.Service.Run` waited for the supervisors of all replaced disks before it started any new one. One of them was inside `open(2)`.

**Fix.** A supervisor waits, in its own goroutine, only for its predecessor in the same directory.

**Test.** `TestMoveFinishesBesideAHungDrive` fails without the fix. The script held in 3 of 3 runs.

**Cost.** None.
