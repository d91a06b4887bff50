# Checking histories without a search, and with I10

## Problem

The check of each key was Porcupine's search, with a timeout of 2 minutes. Under `verify --scenario overload` hundreds of writes of one key overlap, and the
search sometimes ended undecided. The checker also let a failed write take effect at any later time, so it accepted the loss that I10 forbids.

## A sweep instead of a search

Every put has its own value, so a put and its reads form one zone, and a history without deletes can be decided by comparing zones. Deletes share one value.
One pass over time handles them: apply a step when it changes nothing for the others, otherwise as late as possible, and give a read of an absent key the delete
whose interval ends first. Two histories of 20,000 operations, of which about a thousand overlap at any time, take 0.3 s together.

## I10

The rule to check: a failed write has no effect, or precedes every write that was called after its failure.

| option | verdict |
| --- | --- |
| End the failed write's interval at its return | Wrong. With no later write, it may still become visible afterwards. |
| End it with the first later write | Too weak. The failed write can then be ordered just after that write, which is the very loss in question. |
| Make every later write start after the last read of the failed put | Chosen for puts, and exact: the put can then always be moved to just before the later write. |
| For a failed delete, treat it as spent once a later write is applied | Rejected without a trial. Applying a put early is then no longer free, so the sweep could report a violation that does not exist. |
| For a failed delete, the second option, and each read of an absent key needs a delete that was not superseded before the read began | Chosen. It never reports a legal history. |

`TestVerdictsMatchExhaustiveSearch -histories 500000` compares the checker with Porcupine on a plain register that has the rule. Of 108,046 illegal histories the checker
missed 187. Each of those is legal but for the order of a failed delete, and no legal history was reported.

A copy onto itself is recorded as a read, and not at all if it fails, because it must never change the value. In the simulation a multipart object and its copy, whose ETags
differ, count as one value.

Only a direct loopback connection delivers a client's close at once. Through proxies, and on endpoints that the user names, a later write is one that is called 500 ms after the failure.

## What the new checks found in the code of 0.1.0

With the write path and healing still unchanged, 243 of 1,200 schedules failed: 161 on the order of writes, 80 with a set that concurrent `disk replace` commands had destroyed, and 2 with
refused writes after the faults. The first run of `verify` with copies onto themselves reported one that undid a PUT.
