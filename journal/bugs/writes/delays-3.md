# delays-3: behind a load balancer, timeouts of 2 to 2.5 s are unprotected, and a skewed clock causes refusals (open)

Also delays-4. They are the two sides of the threshold of [relays-4](relays-4.md).

**Found by** an independent model that tried to break the fix of [delays-1](delays-1.md).

**Symptoms.** In delays-3, a known client's PUT timed out after 2.1 s, arrived after 2.3 s, and replaced a later PUT, for 12 of 12 keys. So did 0.3.1, but the known issues had just been narrowed from 2.5 s to 2 s.
In delays-4, a client whose clock was 0.45 s behind shared its address and key with an exact one. Of its 16 slow overwrites of its own PUTs, 4 got 503, and none on 0.3.1.
With a skew of 0.9 s, the finder saw that for 6 of 16 immediate overwrites on an idle link (delays-4b), which the first correction of the manual had ruled out.

**Cause.** Dates have whole seconds, so the latest signing time that fits can be 2 s after the real one. A skew between clients that the node takes for one moves it the other way.
A request loses its tolerance of 500 ms once it seems 500 ms late. Below that threshold is the loss, and above it the tolerance no longer absorbs a skew.

**Failed try.** With a threshold of zero, delays-3 lost 0 of 12. But the skewed client then got 503 for 6 of 16 small overwrites on a fast link, and for none with the unchanged code, in one run each.
That extends delays-4b to smaller skews, and leaves every timeout under 2 s as it is. Restoring the tolerance would end delays-4, but widen the loss of relays-4 by 500 ms, which is worse. The code is unchanged.

**Tests.** The three scripts are expected failures.
