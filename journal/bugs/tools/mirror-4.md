# Scattered unreadable objects stopped every later backup

**Found** by an independent model's test of 0.4.0. It includes the known issue sync-adjacent-keys.

**How it showed.** With 140 lost objects, each incremental run ended with "no request has succeeded", and never reached a new key.

**Cause.** Unchanged keys have no task, so all failing keys are adjacent.

**Fix.** A read that stays unavailable is no outage if both sides answer a listing. That probe alone would not do: at 60 s for each 64 keys, the 1.6 million keys of a lost set take 17 days. So after `--concurrency` such keys, each further one gets four attempts.

**Cost and limits.** Writes that a destination always refuses with 503 still end the run, because no harmless request shows that it can write. That half of sync-adjacent-keys stays open, with its test.

**Tests:** `TestManyUnreadableObjectsDoNotEndTheRun`; `TestOutageOfTheSourceEndsTheRunEarly` guards the other direction.
