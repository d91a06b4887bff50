# Paced work that never ended

A review read the [scheduler](background-scheduler.md) against the rule that background work never starves. Each case needs saturated nodes, so that a task waits for seconds between two steps. None lost data.

| symptom | cause | fix | test |
| --- | --- | --- | --- |
| A move copied its first page of keys again and again. | A source trims its log a few seconds after its own set has read it, and knew nothing of its copies. After each pause the copy's cursor was rejected, which restarts the scan. | The source keeps the log after each copy's cursor, up to the 128 MiB that an absent disk gets. | `TestPacedMoveOvertakesAnImportOfAscendingKeys` |
| With that fixed, the move still did not switch beside an import of 48 keys a second. | The scan yielded before each page. Only the byte limit exempted what clients had written since. | A page without an earlier record does not yield. | the same |
| A blank disk did not vote beside an import. | the same, in the catch-up | the same | `TestCatchUpOvertakesAnImportOfAscendingKeys` |
| All repairs of a node paused for 14 minutes. | 512 steps began on an idle node, and each was then charged 500 ms for the same stall. | The debt is at most 1 s. | `TestConcurrentSlowStepsDoNotSuspendTheirClass` |
| A full sync yields for a minute, in which clients can overrun the logs. Its successor yielded again. | Each had its own minute. | A full sync after an unreadable log does not yield. | `TestFullSyncDoesNotYieldAfterTheLogsWereOverrun`, which checks only the absence of the pause |

A wrong guess: the first test was written for the second cause, and still failed after that fix.
The other option for the first was to read the log during each pause. A page's older records would then overwrite the changes.

Random schedules cannot find these, because their indexes fit in one page.
