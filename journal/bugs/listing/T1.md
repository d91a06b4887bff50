# T1: every wave of one series lacked 108,000 keys

Found by a model that reviewed the journal. The [series](../../decisions/overload/admission.md) on 48 servers had blamed a loader that a timeout stopped, and its burst, slow drive and partition were never repeated.

`test/reproductions/overload/stress-8_verified_load.py` repeats them on one busy machine: 32 nodes in two sets of 12+4, 80,000 objects from four loaders, 16 listers and 300 writes a second.
It ran on commit 12184ac, once with each design of [suspects-12](suspects-12.md).

| wave | checked pages, both runs | violations |
| --- | --- | --- |
| before the fourth loader has run | 1,952 | `missing_key` for a quarter of the keys, and no other kind |
| after it | 2,592 | none |
| a drive 100 times slower in each set | 51,652 | none |
| beside a burst of 20,000 PUTs a second into the listed bucket | 25,998 | none |
| beside an import, with four nodes of a set cut off for 12 s | 37,454 | none |

So a missing loader gives exactly the reported symptom, the first wave of that series had it before any fault, and the faults lose no key here. The figures of that series remain unchecked, as the manual says.
