// Package simulation runs whole clusters of the real nodes and proxies inside a testing/synctest
// bubble, on an in-memory network, on file systems that lose unsynced data in a crash, and with skewed
// clocks. It injects only faults that the cluster must survive, and checks that
//
//   - the recorded history of reads, writes and listings satisfies G1 to G5 and I10 (package history),
//   - the creation and deletion of buckets is linearizable with the writes to them,
//   - once the faults end, every disk heals and every tombstone is purged,
//   - every request then succeeds with P disks of each set away, and fails with more.
//
// A seed determines the layout, the settings, the faults and each client's requests. It does not determine
// Go's goroutine scheduling, map order or the product's own random choices, so a failure may need several
// runs of its seed. A failed run therefore writes a trace of all its messages.
//
//	go test ./internal/testkit/simulation                                    # quick seeds and scripted counterexamples
//	go test ./internal/testkit/simulation -run TestSeeds -seed 7 -seeds 1000 # seeds 7 to 1006
//	go test ./internal/testkit/simulation -run Mutations -mutations          # broken variants must be caught
package simulation
