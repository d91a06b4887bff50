# 100 million keys in one prefix, and a sync of 40 million

## The question

Does an exact `ls` keep 1.2 million keys a second and flat memory under 10,000 writes a second at 100 million keys? Does any page of that flat prefix take 10 s, before or after its deletion?
And does a `sync` of 40 million keys end within 90 s? One machine would need hours to load those 180 million objects, and could not offer the writes beside the measurement.
The smallest cluster that loads them in half an hour has 24 servers with 6 cores. It has the full rig's 24 sets, and so its records for each disk, but at 3+1, which makes the load about three times as cheap.
