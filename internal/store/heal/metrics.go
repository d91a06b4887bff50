package heal

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	catchUps                                                *prometheus.CounterVec
	fullSyncs, repairedRecords, purges, abortedWrites       prometheus.Counter
	retirements, rebuiltPayloads, damagedPayloads, scrubbed prometheus.Counter
	rebuiltBytes                                            prometheus.Counter
	unrecoverablePayloads                                   *prometheus.GaugeVec
}

func newMetrics(registerer prometheus.Registerer) *metrics {
	factory := promauto.With(registerer)
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: "shardwalk_heal_" + name, Help: help})
	}
	return &metrics{
		catchUps: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "shardwalk_heal_catch_ups_total", Help: "Finished catch-ups, by method: changes, deferred or scan.",
		}, []string{"method"}),
		fullSyncs:       newCounter("full_syncs_total", "Comparisons of all records of a set by this node as its coordinator."),
		repairedRecords: newCounter("repaired_records_total", "Records that this node sent to a disk that lacked them."),
		purges:          newCounter("purges_total", "Tombstone purges that this node coordinated."),
		abortedWrites:   newCounter("aborted_writes_total", "Orphaned writes that this node aborted."),
		retirements:     newCounter("retirements_total", "Disks that this node retired."),
		rebuiltPayloads: newCounter("rebuilt_payloads_total", "Payloads rebuilt on this node's disks."),
		rebuiltBytes:    newCounter("rebuilt_bytes_total", "Total size of the objects of those payloads."),
		damagedPayloads: newCounter("damaged_payloads_total", "Damaged payloads found on this node's disks."),
		scrubbed:        newCounter("scrubbed_bytes_total", "Bytes that scrubs verified on this node's disks."),
		unrecoverablePayloads: factory.NewGaugeVec(prometheus.GaugeOpts{
			Name: "shardwalk_heal_unrecoverable_payloads", Help: "Objects of a disk that have too few intact shards to be rebuilt.",
		}, []string{"set", "disk"}),
	}
}
