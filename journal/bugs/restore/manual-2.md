# manual-2: `recover --delete-lost` deletes objects that a move has copied

Found by an independent model that tested the procedures of the manual.

**Symptom.** Two old drives failed at 60% of a copy. The command reported all 200 objects as lost, and deleted them if asked. Otherwise 150 were intact after the switch.

**Cause.** The check read the parent of a handoff, but not the children of a move before its switch.

**Fix.** It also reads the copies of the object's child ([tables-5](tables-5.md)). An object that they make whole counts as intact, and one whose copy does not answer is kept. The report says that the move must finish.

**Rejected try.** A refusal during every copy would keep the wrong list, from which an operator deletes or uploads by hand.

**Tests.** `TestRecoveryKeepsAnObjectThatAMoveHasCopied` fails without the fix. The script held in 3 of 3 runs, and once with `--delete-lost`.

**Cost and limits.** One more read for each lost object. Such an object fails to read until the switch, and `cluster cancel` or a new plan still drops its copies.
