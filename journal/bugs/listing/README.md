# Bugs: listing

| entry | subject |
| --- | --- |
| [A4](A4.md) | five paused neighbors looked like a slow network |
| [A5](A5.md) | a barrier misjudged the state of the feed |
| [blocks-1](blocks-1.md) | a grant of a deleted bucket still returned its objects |
| [blocks-3](blocks-3.md) | ListMultipartUploads beyond its prefix answered 200 without a quorum |
| [C10](C10.md) | a page behind many tombstones could fail with every retry (the delay remains) |
| [C19](C19.md) | long keys multiplied the memory of a change feed |
| [core-4](core-4.md) | after a short stall, a wrong clock again refuses fresh tokens |
| [deleted-span-views](deleted-span-views.md) | a walk could skip an object that a conditional write had just replaced |
| [empty-pages-beyond-parity](empty-pages-beyond-parity.md) | a listing of a set beyond its parity returned empty pages |
| [listing-1](listing-1.md) | a node that reached every disk answered all listings with 503 |
| [listing-2](listing-2.md) | a pass is quadratic after the loss of the home set |
| [listing-3](listing-3.md) | every page took 10 s while two groups could not reach each other |
| [listing-4](listing-4.md) | each listing walked a whole block during a mass delete |
| [operator-1](operator-1.md) | listings stay frozen after a restore |
| [operator-2](operator-2.md) | keys that a recovery deleted stay listed |
| [pages-3](pages-3.md) | on four nodes, a sudden rise of the latency sent every page to a walk |
| [suspects-12](suspects-12.md) | cached pages were served beyond parity (partly fixed) |
| [suspects-13](suspects-13.md) | one wrong clock refuses valid tokens, and accepts expired ones |
| [T1](T1.md) | every wave of one series lacked 108,000 keys |
| [version-listing-old-proxy](version-listing-old-proxy.md) | an older proxy listed no history |
| [watch-deleted-object](watch-deleted-object.md) | an exact pass could have an object that was deleted before it |
| [watch-hidden-object](watch-hidden-object.md) | an exact pass could lack an object whose deletion had begun |
