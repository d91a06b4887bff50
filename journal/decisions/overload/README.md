# Decisions: overload

| entry | subject |
| --- | --- |
| [admission](admission.md) | One limiter follows the queue delay of calls between nodes. |
| [background-scheduler](background-scheduler.md) | Pace background work by the clients; late purges; the rebuild of large objects. |
| [background-starvation](background-starvation.md) | Five ways in which paced moves, catch-ups and repairs never ended. |
| [s3-admission](s3-admission.md) | Pools of request slots, and eviction of stalled clients on demand. |
| [fair-admission](fair-admission.md) | Under overload, throttle the access key that floods. |
| [transfer-and-memory-limits](transfer-and-memory-limits.md) | Slow transfers, a 503 after a TLS handshake, and the memory of nodes and proxies. |
| [overload-admission](overload-admission.md) | Count a write until it ends, and refuse by the expected wait. |
| [overload-listings](overload-listings.md) | Listings beside an overload of writes: relays, markers, barrier timeouts and the length of queues. |
| [saturated-nodes](saturated-nodes.md) | Why a move did not end, walks beside another key, and the limit that one busy feed server sets. |
| [repeat-budget](repeat-budget.md) | A budget for repeats that a failed peer does not use up. |
| [coordinator-lag](coordinator-lag.md) | Keep the coordinator up with the logs, and let its lag slow admission. |
