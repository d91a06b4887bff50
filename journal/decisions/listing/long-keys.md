# Keys of 1,000 random bytes

Problem: such keys were reported at 0.065 of the page rate, for 4 times the bytes. `bench load --long-keys` now writes them.

That figure was not reproduced. On the local rig (48 x 8, 32 idle cores, 200,000 objects, 200 listers, cold, no writes) the ratio was 0.20 to 0.30. The builds ran in turn, three times, each with one wave of short keys and two of long ones.

| | before | after |
| --- | --- | --- |
| short keys, pages a second | 15,433, 23,998, 14,982 | 21,581, 18,346, 18,011 |
| long keys, pages a second | 3,311 to 4,935; median 4,527 | 4,358 to 5,822; median 4,934 |
| long keys, server CPU ms a page | 4.50 to 4.90 | 3.58 to 4.33 |
| short keys, likewise | 0.79 to 0.96 | 0.83 to 0.96 |

Profiles showed two costs beyond the XML's size.

1. **A copy of every page.** The two tokens of such a page exceeded the 2 KiB that were left before its entries, so `Finish` allocated and copied 1.2 MB. That was 31% of a gateway's CPU in a warm wave, and 39% of its allocated bytes. The room is now 8 KiB, which is the only change in the table. A page costs 4.4 times the CPU for 4.1 times the bytes, from 4.9.
2. **Blocks are 17 times as large, not 4.** Front coding leaves 58 bytes of a typical entry, and all 1,035 of a random key. Whatever is paid for each block and not for each lister grows by that: walks, copies to gateways, and the keys that a cache holds. One cold lister costs 30 ms a page against 4.5. A wave that shares little, or exceeds its cache, therefore tends to 1/17, or 0.06. That probably explains the report, but was not confirmed. Only a compressor could lower it, by half for hex digits, and none was tried.
