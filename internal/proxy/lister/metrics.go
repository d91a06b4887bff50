package lister

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"shardwalk/internal/listing/blockclient"
)

type metrics struct {
	fetches, barriers, waitSeconds, sharedObjects, ownObjects prometheus.Counter
}

func newMetrics(registerer prometheus.Registerer, s *Service) *metrics {
	factory := promauto.With(registerer)
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "shardwalk_proxy_block_cache_bytes", Help: "Size of the held blocks."},
		func() float64 { return float64(s.blocks.getSize()) })
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "shardwalk_proxy_expansion_cache_bytes", Help: "Size of the decoded blocks and of their shared XML."},
		func() float64 { return float64(s.decodedBlocks.getSize()) })
	addClientCounter := func(name, help string, getCount func(*blockclient.Client) int64) {
		factory.NewCounterFunc(prometheus.CounterOpts{Name: name, Help: help}, func() (sum float64) {
			for _, client := range s.options.Clients {
				sum += float64(getCount(client))
			}
			return sum
		})
	}
	addClientCounter("shardwalk_proxy_upstream_received_bytes_total", "Bytes of the bodies of block API replies.", (*blockclient.Client).GetReceivedBytes)
	addClientCounter("shardwalk_proxy_direct_barriers_total", "Barriers that went to the feed servers' own endpoints.", (*blockclient.Client).GetDirectBarrierCount)
	objects := factory.NewCounterVec(prometheus.CounterOpts{
		Name: "shardwalk_proxy_listed_objects_total", Help: "Objects in pages from blocks, by whether their XML was shared among listers.",
	}, []string{"xml"})
	return &metrics{
		fetches:       newCounter("shardwalk_proxy_block_fetches_total", "Blocks fetched from the nodes."),
		barriers:      newCounter("shardwalk_proxy_barriers_total", "Calls that asked what changed in held blocks."),
		waitSeconds:   newCounter("shardwalk_proxy_block_wait_seconds_total", "Time that pages waited for blocks which readahead had not loaded."),
		sharedObjects: objects.WithLabelValues("shared"), ownObjects: objects.WithLabelValues("own"),
	}
}
