# Bugs: writes and objects

| entry | subject |
| --- | --- |
| [A12](A12.md) | copies of an object onto itself fail without a fault |
| [A18](A18.md) | DeleteObjects refuses two legal keys together |
| [connectors-14](connectors-14.md) | a closed client's retransmitted DELETE destroys a later PUT |
| [consistency-1](consistency-1.md) | a write that a partitioned proxy retransmits replaces a later one |
| [core-1](core-1.md) | concurrent creations of one bucket take quadratic time |
| [core-2](core-2.md) | an abandoned DeleteBucket discards a later upload |
| [core-3](core-3.md) | four small wrong answers |
| [core-5](core-5.md) | three regressions of the first upload decisions |
| [counters-6](counters-6.md) | after a late response, a proxy's next write on that connection gets 503 |
| [damaged-runs](damaged-runs.md) | a download failed although every stripe could be decoded |
| [delays-1](delays-1.md) | a client's overwrite of its own PUT got 503 behind a load balancer |
| [delays-2](delays-2.md) | the token of a relayed probe reached an nginx that passes on `Connection` |
| [delays-3](delays-3.md) | behind a load balancer, timeouts of 2 to 2.5 s are unprotected, and a skewed clock causes refusals (open) |
| [drives-2](drives-2.md) | a rolling restart still failed slow uploads |
| [expiry-newer-count](expiry-newer-count.md) | a version expired after it had ceased to be due |
| [gaps-1](gaps-1.md) | a re-encode that retried a read leaked its buffer |
| [growth-16](growth-16.md) | a large PUT got 503 at its end after a rolling restart or a move |
| [history-1](history-1.md) | a write that the proxy gave up commits after a partition |
| [history-2](history-2.md) | a completion waits 5 s for an unreachable node |
| [ignored-conditions](ignored-conditions.md) | a quoted wildcard or a misspelled element let a write replace any object |
| [interfaces-1](interfaces-1.md) | behind the nginx example, an abandoned write with a body replaces a later one |
| [L5](L5.md) | a proxy that pauses twice delays a write unnoticed |
| [L6](L6.md) | a write that a load balancer holds back replaces a later one |
| [large-record-values](large-record-values.md) | a node never caught up after many large CORS changes |
| [leads-2](leads-2.md) | after a future date is corrected, every write is refused |
| [leads-3](leads-3.md) | a pause deleted the shards of a download |
| [leads-10](leads-10.md) | on two or three nodes, one wrong clock deletes multipart uploads |
| [links-1](links-1.md) | the enabling of versioning blocked its bucket, or failed within parity |
| [links-3](links-3.md) | the removal of an old version made a running copy fail |
| [markers-1](markers-1.md) | a failed write destroyed the version `null` after the enabling |
| [markers-2](markers-2.md) | an abandoned PUT took effect after a conditional DELETE got 204 |
| [markers-3](markers-3.md) | an object from before the enabling had an id instead of `null` |
| [objects-1](objects-1.md) | an abandoned PUT lands in a bucket that was created again |
| [objects-2](objects-2.md) | batch deletes refuse keys that nobody else writes |
| [objects-3](objects-3.md) | the disks deleted the first stripes of a slow upload |
| [objects-4](objects-4.md) | a rolling restart failed long uploads |
| [objects-6](objects-6.md) | an acknowledged copy is lost to a write that was abandoned before it |
| [ordering-1](ordering-1.md) | an abandoned small PUT commits after a partition within its body |
| [ordering-2](ordering-2.md) | a proxy resets small writes on a link with a long queue |
| [ordering-3](ordering-3.md) | a write that is cancelled just after its handshake replaces a later one |
| [ordering-5](ordering-5.md) | a slow small PUT is older than the object that it replaces |
| [ordering-6](ordering-6.md) | a write that is cancelled at a proxy, and whose close is lost, replaces a later one |
| [prepares-1](prepares-1.md) | read errors counted as proof that a write had never committed |
| [probes-1](probes-1.md) | a distant proxy reset its own writes |
| [proxied-setting](proxied-setting.md) | an abandoned PutBucketCors set its rules on a later bucket |
| [races-1](races-1.md) | an abandoned removal of `null` destroyed a later PUT |
| [races-2](races-2.md) | a self-copy of the version `null` undid a concurrent write |
| [races-3](races-3.md) | expiry deleted an object whose self-copy got 200 |
| [races-4](races-4.md) | an abandoned write replaced a later removal by id |
| [races-5](races-5.md) | an abandoned DeleteBucket undid later settings |
| [races-6](races-6.md) | the marker of a failed DELETE joined the history after later writes |
| [registers-1](registers-1.md) | two concurrent PUTs share a date that counts as unique |
| [registers-2](registers-2.md) | after a lost SYN-ACK, a proxy's small write is refused as delayed |
| [registers-3](registers-3.md) | a multipart copy onto itself got 503 when it met a purge |
| [completion-next-generation](completion-next-generation.md) | a completion that may have counted got 404 beside a change of lifecycle rules |
| [rejected-completions](rejected-completions.md) | a repeated completion got 412 from its own object, and a rejected one lost its upload |
| [relays-1](relays-1.md) | real clients' dates looked like delays |
| [relays-4](relays-4.md) | behind a load balancer, a known client's write with a short timeout replaces a later one |
| [requests-1](requests-1.md) | modification times that fall, stand still or hide an overwrite |
| [requests-3](requests-3.md) | If-Modified-Since gets a stale 304 after a long upload |
| [requests-4](requests-4.md) | a retransmitted DELETE passes a load balancer |
| [review-1](review-1.md) | a write failed because of its own attempt under earlier lifecycle rules |
| [rewrites-1](rewrites-1.md) | six regressions and a gap of the write fixes |
| [rewrites-5](rewrites-5.md) | a proxy that is cut off and paused after congestion delivers an abandoned write |
| [spec-2](spec-2.md) | DeleteObjects with an empty `VersionId` deleted the current object |
| [suspects-1](suspects-1.md) | a repeated promise deleted a shard of an acknowledged object |
| [suspects-2](suspects-2.md) | a multipart upload takes effect twice |
| [suspects-7](suspects-7.md) | a contested key was unreadable without space for its reproposal |
| [syncs-11](syncs-11.md) | behind a load balancer, a write that timed out under packet loss replaces a later one |
| [syncs-12](syncs-12.md) | under packet loss between HAProxy and a node, a write that timed out replaces a later one |
| [transfers-1](transfers-1.md) | behind HAProxy, a small PUT of boto3 that timed out replaces a later one |
| [transfers-2](transfers-2.md) | a delayed batch delete removes the object of a later PUT |
| [transfers-3](transfers-3.md) | queued PUTs of new keys get 503 behind a load balancer |
| [transfers-5](transfers-5.md) | `100 Continue` passes for the probe of a client |
| [version-leftovers](version-leftovers.md) | interrupted requests left wrong entries in a key's history |
| [promotion-clock](promotion-clock.md) | lifecycle expiry hides a version that a slow gateway has just made current |
| [own-decision](own-decision.md) | a completion was refused by its own decision |
| [settlements-4](settlements-4.md) | a stalled enabling blocked ListParts, other buckets' PUTs and DeleteBucket |
| [versions-3](versions-3.md) | versions that expired during a change of the rules were in no log |
| [versions-7](versions-7.md) | two removals left a key with neither an object nor a marker |
| [versions-8](versions-8.md) | a stale bucket record gave 403 for an ordinary delete |
| [followups-2](followups-2.md) | one batch delete exceeds the limit of stalled writes (open) |
