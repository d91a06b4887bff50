# What a client's idle cores wait for

## The question

On the full rig, 19% of a client's cores are idle during the proxied wave, although it has 18 listers for 4 cores. One machine does not reproduce that: there the idle time is that of the ceiling
([rendering ahead](../decisions/listing/proxy-render-ahead.md)). Do the listers wait for blocks, for the Go scheduler, or for the kernel of a virtual machine?

The smallest cluster that can tell has one group of 16 servers and 3 clients, with 4 cores each. Each client has the full rig's 18 listers and its share of the writes.
