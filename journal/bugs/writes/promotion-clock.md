# promotion-clock: a version that a slow gateway had made current expired early

**Found by** the [review of lifecycle rules](../../reviews/review-lifecycle-0.4.0.md), by reading, before they were released.

**Symptom.** A gateway whose clock is 20 days behind removes a delete marker. The next scan of a rule with `Expiration` after 2 days hides the object again. No version is lost.

**Cause.** A promoted version keeps its modification time, so its age counts from the time in its write id. The gateway chooses that id before the first phase, whose replies have the clocks of the set.

**Fix.** A promotion that learns that its clock is over 15 minutes behind starts over, before its promise, with a write id from the set's clock.
Reading that clock first would have cost every promotion a round.

**Test.** `TestVersionThatASlowGatewayPromotesIsNotDue`, and its broken variant.
