# stress-4: one key's slow transfers excluded all other keys

**Found by** an independent model that tested overload. Beside 520 slow downloads of one key, every large request of another got `SlowDown`.

**Cause.** A pool was fair only when a slot became free, and a transfer that makes progress is never evicted.

**Fix.** Every pool has a reserve of an eighth of its slots and memory. A flow may use it while it holds less than remains, so successive busy keys get 32, 16, 8 and so on of 64 slots.
The reserve is additional: taking it from the 512 would refuse loads of one key that work today.

**Test.** `TestLongRequestsOfOneKeyDoNotExcludeOtherKeys` fails for all seven pools without the fix. The script held in 3 of 3 runs. Slow uploads, which also need stripe buffers, were not rerun.

**Cost.** Several keys together can use an eighth more slots and pool memory.
