# File times before 1970 or after 2262 were copied wrongly

**Found** by an independent model's test of 0.4.0.

**How it showed.** 1969 became 1970, and 2300 became 1901.

**Cause.** The time was clamped at zero, and converted to nanoseconds in 64 bits.

**Fix.** `unix.TimeToTimespec` converts it, and only an absent time becomes 1970.

**Cost and limits.** None.

**Tests:** `TestFileTimesOutsideTheRangeOfNanosecondsAreCopied`.
