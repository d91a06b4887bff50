# T13: the long simulation after 0.3.0, and what random schedules never ran

**Found by** a model that listed the known bugs. Only 1,800 schedules had run since the fixes that followed e9d423d.

## Runs

`scripts/simulate.sh` ran for 110 minutes in 16 processes of idle priority, on 32 cores that other work saturated. **57,741 schedules passed and none failed. The goal of 300,000 was not reached.**
They are spread over eight trees, and earlier bugs showed once in 100,000. The count includes the finished schedules of batches that were stopped.

| tree | first seed | passed |
| --- | --- | --- |
| d4fb3b9 | 10,000,000 | 3,477 |
| d4fb3b9 with sync marks, and with losses during retirements and moves | 11,000,000 | 10,669 |
| 8df0b67 with clean stops, recoveries and the check of [T3](../disks/T3.md) | 12,000,000 | 8,314 |
| d37a7b5 with those, and with damage to both identity files | 13,000,000 | 8,473 |
| fa565a2 | 14,000,000 | 4,757 |
| 0499cb3 | 15,000,000 | 6,550 |
| b29d5d1 | 16,000,000 | 5,619 |
| af46f3e | 17,000,000 | 9,882 |
| In a later run: 5fa2ad3, where one more schedule showed [simulation-4](../restore/simulation-4.md) | 18,000,000 | 7,999 |
| In a later run: f23caee | 19,000,000 | 4,500 |

These runs missed two bugs that were present. Repeated runs of the 40 default seeds found [simulation-2](../disks/simulation-2.md), and `TestRetirementSeeds` found [simulation-3](../disks/simulation-3.md).
After those fixes, 1,500 schedules that restart nodes during partitions passed, and so did 2,000 of `TestRetirementSeeds`.

## Gaps

| gap | now |
| --- | --- |
| Sync marks | Half of the schedules keep them in the node's cache directory, where power losses and flipped bits affect them. The others check the rules that must hold without marks. |
| A clean stop | A fault in a third of the schedules. |
| `recover` | A third of the schedules send it with `--delete-lost` at random times. Their sets are within parity, so it must lose nothing. Beyond parity it still runs only in scripts. |
| The limiter | Not attempted. It reacts to waits for a core, and work takes no simulated time. |
