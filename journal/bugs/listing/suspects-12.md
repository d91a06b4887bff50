# suspects-12: cached pages were served beyond parity (partly fixed)

Found by an independent model that tested suspected bugs.

## How it showed

Pages with a token got 200 for up to a second after a GET had got 503.

## Cause

A report of quorum is valid for 2 s.

## Fix

A cached page, on a node or a proxy, needs probes that began after its request in three cases:

- It is the last of its pass. So does the end of a pass over the block API.
- Its node or proxy has answered 503 for lack of a quorum.
- Twenty times the duration of the last such probes has passed. They thus take a fixed share of the time, whatever the load.

The pages in the remaining window are exact, and their pass cannot end.

## Failed attempts

Commit ac0c323 probed for every page. The script then held in 3 of 3 runs, but each page waited in the queues of every node. These are pages a second of three alternating runs,
on the rig of [the cost of the fixes](../../measurements/cost-of-fixes.md):

| wave | d4fb3b9 | with probes for every page | ratio of medians |
| --- | --- | --- | --- |
| direct | 22,662; 25,715; 26,091 | 8,687; 9,045; 9,240 | 0.35 |
| proxied | 22,620; 24,127; 23,228 | 6,005; 6,184; 6,137 | 0.26 |
| direct, beside an import | 12,175; 12,709; 13,556 | 1,492; 1,341; 1,408 | 0.11 |
| proxied, beside an import | 9,778; 9,366; 10,056 | 865; 986; 892 | 0.09 |

It was first kept on the strength of the upper two rows. At the rates of the lower two, 200 passes over 40 million keys take 1.6 and 2.5 hours, and a pass must take minutes.
That bug in plain use is worse than the window, so the change was undone.

A pause of 3 ms before each probe of a busy reporter, to share it more widely, gained nothing: 5,644, 2,849 and 5,918 direct pages a second against 5,805, 6,458 and 6,752, on a noisy host.

## Tests

`TestNoPassEndsBeyondParity`, `TestNoCachedPageFollowsARequestWithoutAQuorum` and `TestCachedPagesStopSoonAfterTheLossOfAQuorum` fail without the fix. `TestKnownBugCachedPageOutlastsAQuorum` shows the window.
The script still shows it in 3 of 3 runs on a busy machine: the proxy serves one or two pages, for up to 40 ms.

## Cost

Those probes. [The cost of the fixes](../../measurements/cost-of-fixes.md) includes them.
