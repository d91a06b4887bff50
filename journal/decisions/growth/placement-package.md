# A package for the placement tables, and unambiguous terms

## Problem

`rebalance.Service` had two jobs: moving sets, and keeping the placement table. Restores, recoveries and host changes had grown it from 117
methods in 0.3.2 to 148. Its table code could be tested only by starting nodes, and `consensus` had no test of its own.

## Options

| option | methods of the largest type | verdict |
| --- | --- | --- |
| Move the table files to `store/placement` as they are | about 115, counted and not built | It only moves the problem. The plan had assumed an even split. |
| Also embed smaller types in `Service` | the same method set | Not built: every method would still reach all state. |
| Also give each part of the state a type with named fields | 67 | Chosen. |

`Restorer` and `Recovery` run the two commands that begin a lineage. They stay in the package, because they adopt tables that no consensus
has decided, and no other package should be able to. `restartState`, `tableFiles`, `peerSelector`, `localNode` and `restoreNotice` know
nothing of `Service`, so their tests need no node.

| | before | after |
| --- | --- | --- |
| methods of `rebalance.Service` | 148 | 32 |
| methods of `placement.Service` | | 67 |
| tests of the tables and of `consensus` that start no node | 1 | 12, in 0.3 s |

A scripted rename of the receiver `s.` also changed `%s.json.gz` in the name of the table's file. `go vet` caught that, and a test now has the name.

## Terms

The code and the manual use these terms. Earlier journal entries keep the old ones, and so do stored fields, messages between nodes, metrics, flags and headers.

| old | new |
| --- | --- |
| presence; silence | client liveness; client wait time |
| holder of a change feed | feed server |
| excerpt; expansion | cached walk; decoded block |
| stamp; proof | block epoch; signed feed position |
| `Gate`; `Flights` | `SerialCoalescer`; `SingleFlight` |
| spare; late | hedge target; slow |
| cold start | cluster restart record |
| history of tables; of a pass; of a test | lineage; `PassProgress`; operation history |
| `rebalance.Fence` | `placement.LineageTransport` |

## Removed and kept

Tokens of version 1 and the check for a running `shardwalk dev` of 0.1.0 are gone: they served only running programs, not stored data.

A search for runs of six equal lines outside tests and generated code found one repeated piece of logic, the reading of a bucket setting's document, which three handlers now share.
The parsers of object and version listings share only their shape, and one is tuned for speed, so both stay.
