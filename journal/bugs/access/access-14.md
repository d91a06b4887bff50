# access-14: slow readers of large pages get another key's small listing refused

**Found by** an independent model's test of 0.4.0.

**Symptom.** The listing of a bucket with one object got 503 after 6 s.

**Cause.** The first listing of a class was charged 1.5 MiB in a pool that six other keys had filled.

**Fix.** Besides the fix of [access-11](access-11.md): a key that holds none of the pool does not wait for a guessed size. It builds its page, and waits only if that is large. The expected size is kept for each access key, so one key's large pages do not raise another's.

**Test.** `TestSmallListingNeedsNoMemoryOfAFullPool` fails without it. The finder's script held in 3 of 3 runs.

**Cost.** While the pool is full, a key's first large page is begun twice.

**Wrong guess.** Skipping the wait only for an unknown class helps once: the guess decays over five responses.
