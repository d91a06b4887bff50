# The targets of 0.4.0

## A plain bucket pays nothing

Commit 134b989b against 0.3.2, in turn, three times each, on an idle machine with 32 cores. 48 nodes with 8 disks on tmpfs, and 1 million objects. The machine became faster from run to run, so compare the pairs.

| | 0.3.2 | 0.4.0 | ratio of the rates |
| --- | --- | --- | --- |
| cold direct wave, slowest pass, s | 9.17, 8.32, 7.47 | 7.13, 7.32, 5.65 | 1.29, 1.14, 1.32 |
| PUT/s | 16,634, 17,690, 19,587 | 17,398, 17,504, 19,769 | 1.05, 0.99, 1.01 |
| DELETE/s | 17,457, 18,661, 21,158 | 18,887, 19,974, 20,228 | 1.08, 1.07, 0.96 |
| GET/s | 21,383, 24,661, 26,627 | 22,259, 23,366, 26,442 | 1.04, 0.95, 0.99 |
| PUT p99, ms | 156, 129, 153 | 187, 219, 169 | |

The rates are within the noise. The p99 of a PUT was higher in all three pairs, at 1,024 requests in flight.
