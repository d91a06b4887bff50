# Announcements: late markers, markers that vanish, and late expiries

**Problem.** Scripts on real processes showed three ways in which a versioned key changed after a later request had been acknowledged: [a marker appeared](../../bugs/writes/races-6.md), [the newest marker vanished](../../bugs/writes/versions-7.md), and a version expired after its newer one had been removed (expiry-newer-count).
In each, a commit of an entry was still on its way, or on a minority. The promise on the head covers neither.

**Decision.** Such a change first gets a promise on its own entry. Disks report those whose commit they lack, and whoever changes the key next decides them by a reproposal. [The manual](../../../docs/design/versioning-protocol.md#announcements) has the protocol.

## The prototype, and why it lost

It had three rules. An independent model's review refuted each of the first two on real processes, although the prototype passed its own 1,536 interleavings. Those had no healing and no lagging disk.

| rule | what the review found |
| --- | --- |
| Disks refuse an entry's commit below the promise of its head. Every removal takes that promise, also one that commits no head. | Such a promise overwrites the evidence of a stalled promotion. Disks declined it then, but healing copied it from one that had not: a removed version returned, for 4 to 7 of 56 keys. And one disk that had missed the promise still accepted a late expiry: 9 of 181 versions were lost. |
| A DELETE announces the time of its marker, and the next write cancels the newest time. | The newest time need not be the pending one. A partial announcement from a fast clock masked another: 3 to 5 late markers. |
| A removal writes the marker that it relies on again. | It held, but only because of the first rule, which orders the counters. |

The lesson is that **refusing a late commit does not help.** A single disk that accepts it is enough, so the next request must learn of the change from a quorum.

## Options

Only the last was built.

| option | verdict |
| --- | --- |
| Keep the promise without a commit under a second key, and report the announcement with the highest counter. | It repairs two flaws, and not the expiry. Every removal of an older version would take the lock and two more synced rounds. |
| One record for each key that names its pending change | Its next writer must decide the old one before it overwrites it, which is a further round, and needs the same second promise. |
| Decide every change by a commit of the head. | Rewriting a live head links or encodes its object, restarts its age, and invalidates listing blocks. |
| Complete an announced change instead of excluding it. | An expiry checks its witnesses after its announcement, so the announcement does not show that it was due. |
| A promise on the entry | Chosen. Conditional writes, reproposals, healing and the purge handle it already, and expiries had one. A partial announcement is harmless: deciding it reproposes what is there. A client's removal of an older object is unchanged. |

## Details that were wrong at first

These were found by reasoning about the draft, before any test.

- **Disks cannot scan for announcements.** A key with 200 DELETEs a second has 12,000 promises between two purges, and there is no purge while a disk is absent. Each disk keeps the undecided ones in memory, beside its contested keys, and loads them at its start.
- **The read that decides a marker can confirm it** from a disk outside the quorum of the promise. The write would then have missed it as a hidden entry, so each announcement raises the key's newest time.
- **A reproposal takes the last counter of its tick,** which can be above that of the write that has caused it. That write then takes a new counter.
- **The removal of a marker and that of the object above it would wait for each other.** Entries therefore share the lock of their head.
- **A PUT must not decide an expiry.** It cannot make a version cease to be due, and would wait for the reproposal of a large object. Nor must another expiry: if both were due in one state, the older one can be ordered first.

## The first build halved a hot key's rate

Twelve clients wrote, deleted and removed versions of three keys, beside the same load on 0.4.0. The first build completed 0.46 and 0.47 times as many requests, and dozens took over 1.5 s.
The removal of a marker announced itself, found that the head had been deleted meanwhile, and left an announcement for others to wait for. It also held the lock while it waited 2 s for an abandoned promise on the head, which the next write would have ended.

It now checks the head before its announcement too, and releases the lock before it waits. The ratio was then 0.87 and 0.86, with no request over 1.5 s. An expiry no longer checks the head after its commit, because a promotion decides its announcement first.

## Evidence

`TestInterleavedVersionOperationsDoNotChangeLaterHistory` interrupts a PUT, a DELETE, an expiry and each removal at each commit and promise. The step reaches one disk, or arrives late, or stalls while the request goes on, or reaches one disk while another lags, an abandoned request follows and healing copies the promises.
A second operation then succeeds, and no version may appear or vanish afterwards. Its eight initial histories give about 3,500 cases. Release 0.4.0 fails 51 of the 700 cases of three histories and two of the faults.

The review's scripts (`test/reproductions/writes/prototype-*`) and those of the bugs held in three runs each.

| calls to disks at 6+2, counted in one run | 0.4.0 | now |
| --- | --- | --- |
| unversioned PUT, DELETE | 16, 14 | 16, 14 |
| versioned overwrite; PUT over a marker | 48; 32 | 48; 32 |
| versioned DELETE | 62 | 70 |
| removal of an older object | 34 | 34 |
| removal of an older marker | 34 | 78 |
| removal of the newest marker | 106 | 150 |
| expiry of a version | 62 | 76 |

The reply to an inspection has a new field, which needs RPC protocol 7. The stored format is unchanged.

## What remains

- A marker or a tombstone that 0.4.0 has left on a minority has no announcement, until the first purge after the upgrade.
- A client's removal of an object that was not acknowledged can still take effect later, as any failed write can.
- Each removal of a marker queues behind the key's writers (announcements-2, open). An independent model's test removed 1,000 old markers of one key in a batch, beside 24 writers of it: 790 got `SlowDown` after 45 s, where 0.4.0 took 9.7 s. A repeat goes on with the rest.
  Such a removal needs the lock only because writers wait for its announcement. They could ignore that of a marker below their source, and disks would then have to accept it below the head's promise. That was not tried.
- An expiry that is excluded restarts the age of its version, and the reproposal can need space. On full disks, the removal of a version took 11 s in one run, after an interrupted expiry of it. It now skips it, because its tombstone decides it. The removal of a newer version of that key still waits.
