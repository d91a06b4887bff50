# stress-3: slow listings of one key failed another key's first listing

**Found by** an independent model that tested overload. Beside 200 listings through tombstones, another key got `SlowDown` for an empty bucket.

**Cause.** A listing of unknown size reserves 1.5 MiB, so 128 of them held all memory for responses. Behind that, the gateway's 16 walk slots had one queue for all keys.

**Fix.** The pools' reserve ([stress-4](stress-4.md)) alone ended the refusals, but the listing still took 8 s. So 8 further walks may run for keys that have at most 4.

**Tests.** `TestSlowListingsDoNotDelayTheFirstListingOfAnotherKey` fails without the reserve. `TestSlowWalksOfOneKeyDoNotDelayOtherKeys` covers the walk slots. The script held in 3 of 3 runs, with medians of 10 to 18 ms.

**Cost.** Up to 24 walks run on a gateway. The flood itself lost 53% to 94% of its requests on a loaded machine, with and without the further walks.
