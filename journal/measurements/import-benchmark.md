# The import and the burst in `bench`

## Problem

[The import beside a wave](../decisions/listing/import-beside-wave.md) was measured by a script of one `bench load` for each node, with its rate read from
the nodes' metrics. It could not count refusals, and no command sent an open loop of PUTs alone. `bench import` now does both.

## The open loop's client collapsed under TLS

The first version started a goroutine for each scheduled PUT. It looked right on a local cluster without TLS. Against a mock server
that answers at once, it did not: `net/http` dials for every request that finds no idle connection, and a TLS handshake costs the client about
1 ms, against 0.06 ms for a PUT. After any short delay, each new PUT began a handshake, which lengthened the delay. The report would have blamed the store.

`connectionPacer` makes a PUT wait for an idle connection or for a dial token, of which there are 300 a second for each core, or 1,500 without TLS.
One client core, the mock on three others, a busy machine, 3 s, three runs each, alternately:

| offered | answers/s, unpaced | p99 | answers/s, paced | p99 |
| --- | --- | --- | --- | --- |
| 2,000/s, TLS | 461 to 1,424 | 1.3 to 3.9 s | 1,999 to 2,000 | 2 to 4 ms |
| 4,000/s, TLS | 83 to 263 | 3.9 to 4.4 s | 3,999 to 4,000 | 8 to 29 ms |
| 4,000/s, TLS, all refused | 91 to 220 | 3.8 to 4.7 s | 3,999 to 4,000 | 9 to 18 ms |
| 8,000/s, plain | 6,048 to 6,917 | 1.1 to 1.3 s | 7,987 to 8,000 | 18 to 717 ms |

The closed loop reached 13,700 to 18,500 PUT/s on that core without TLS.

The cost: against a store that stops answering, the PUTs on the wire grow at the dial rate, and the others wait in the client. Their latency includes that wait.
Two options were not built. A limit on concurrent handshakes would throttle the load exactly when the store is slow to shake hands.
Opening every connection in advance would hide the connections that a real burst opens.

## Other choices

- **Imported keys are always under `zz-import/`.** With any prefix, one import could make a loaded bucket fail every later wave.
- **An import's rate counts only the answers within its duration.** With the late ones, a store that queues looks faster: at 20,000/s offered
  for 3 s, 21,265 PUTs were acknowledged, but 17,285 in time. Dividing by the time to the last answer would let one timeout decide the rate.
- **The scenario deletes its keys from the listed bucket only at its end**, so that no measured wave runs beside a mass delete.
  The last wave therefore also lists the keys of the import before it.
