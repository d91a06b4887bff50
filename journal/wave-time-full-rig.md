# Where the wave's time goes on the full rig

## The question

On one machine the listers and the nodes share 32 cores, so a run cannot say whether a full-size wave waits for the servers, the network or the clients,
nor which machines finish last and why. Nothing since 0.2.0 has run on the full rig, and `sync` and `scan` have never run on 40 million keys.
The smallest cluster that answers this is the full rig itself: 48 servers and 25 clients with 4 cores.
