# The speed work and the outage fixes of 0.5.0 on the full rig

## The questions

0.4.0 broke the promise of availability in three ways that only 48 machines with 40 million objects showed, and its wave took 1.54 times the ceiling's.
One machine has neither that many records on a disk, nor three groups with their own cores, nor the clients' [idle cores](idle-client-cores.md). So:

1. Where does the proxied wave's time go now, and what do pages with markers reach?
2. Does `MAY LOSE` stay at the parity during an import?
3. Does the wave go on while a rack is silent, and is the cause that we inferred the right one?
4. How soon is the cluster back after all nodes lose power during an import?
5. When does an emptied node vote?
6. Is every write acknowledged beside 200 real jobs, and if not, why?
