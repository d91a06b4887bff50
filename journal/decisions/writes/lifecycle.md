# Lifecycle expiry

## Problem

Expiry is the only code that deletes data without a request. An earlier attempt was shown to delete early in six ways. So each input of "this is due" was examined for how it can be stale or wrong: the rules, the present time, the record's time, and the key's history. [The manual](../../../docs/design/lifecycle-protocol.md) has the result.

## Rules

| option | result |
| --- | --- |
| Read the rules for each batch, or each deletion | A node can pause between the read and the commit, for any time. |
| A lease, as for CORS | The same: no check of a lease is atomic with the commit. |
| **Fence the bucket's generation** | Chosen. Disks check generations already, so a deletion pays nothing. A change writes one fence to each set, or two in a versioned bucket. |

Without the fence, `TestStalledExpiryStopsAtAChangeOfRules` loses its object. Aborts needed the generation on the ballots of their consensus, which had none.

## The time of a record

The design assumed that a signature bounds a gateway's clock to 15 minutes. It only bounds the difference from the client, which may run on the same machine.

| option | result |
| --- | --- |
| The time in the write id | The first guess, from a comment that put it within an hour of the set's clock. That holds only while orphan marks expire. A healthy set has no bound. |
| The tick of the version counter | It follows the fastest clock that the cluster has ever had, so one jump would stop expiry. |
| Age from the first scan that saw the record | Needs no stamp, but needs stored state, and a new rule would wait its full days for old objects. |
| Each node samples the set's clock | Wrong until the first sample after a start, and adds idle traffic. |
| **Disks report their clock in the first phase** | Chosen. No further call: 9 bytes in each reply, and one reading of the clock. Its CPU cost was not measured. |

The write id still matters. `Last-Modified` is the start of an upload, so the successor's time would make a version noncurrent up to 7 days early. An entry's write id is the moment of its replacement, and a promotion or completion has a new one too. The age starts at the later of the two times.

A set on one node has one clock, so such a cluster refuses rules. There is no setting for the length of a day, which the design proposed for tests: one wrong line in a cluster file would empty every bucket with a rule. The simulation moves its clocks, and tests on real processes use a past `Date`. The public conformance cases that need `lc_debug_interval` therefore cannot run.

## Histories

A page of entries only nominates keys. Each key's history is then read from its head, so a page boundary or a move cannot hide a successor. The ordinary removal loops until its version is gone, and would remove one that was promoted and replaced meanwhile. Expiry takes one step of it, conditional on the entry's record.

## The parser

`xml.Unmarshal` reads `<Filter>logs/</Filter>`, `<prefix>`, a second empty `<Prefix/>` and `<Prefix><Value>a</Value></Prefix>` as the whole bucket. The parser builds a tree, and refuses whatever it does not consume.

## A mistake

The first version shared the check of a page through `sync.OnceValue`, which holds a mutex across calls. That hung the simulation, whose time cannot advance then. The check now precedes the deletions.
