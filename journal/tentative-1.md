# tentative-1: three outages of one node after renames and swaps (open)

Also tentative-2 and tentative-3.

**Found by** an independent model that tried to break the fixes of renames and swapped drives. None loses data. No fix was tried, and each script is an expected failure.

| id | symptom | cause | left to try |
| --- | --- | --- | --- |
| 1 | A renamed node cannot return to its former machine if the newer one had the same address. That worked in 0.3.0, which records no renames. | It dials its own listener, and takes that for its successor. | Accept a probed identity that is its own. |
| 2 | Two swapped drives get their first paths back, one is replaced, and the other is mounted late. The intact one stays refused. | The record of [swaps-1b](swaps-1.md) is outdated. That fix moved the wrong guess to this rarer case. | Let the blank drive wait while a path is absent. |
| 3 | A renamed node keeps refusing a blank drive that was mounted before an intact one, until it restarts. | The check of [rejoins-6](rejoins-6.md) never runs again. The bug that it prevents was worse. | Reopen such drives once the rename is recorded. |
