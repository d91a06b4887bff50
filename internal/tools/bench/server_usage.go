package bench

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"
	"golang.org/x/sync/errgroup"
)

const (
	cpuMetric            = "process_cpu_seconds_total"
	memoryMetric         = "process_resident_memory_bytes"
	scannedRecordsMetric = "shardwalk_disk_scanned_records_total"
	blockWalksMetric     = "shardwalk_list_block_walks_total"
	revalidationsMetric  = "shardwalk_list_block_revalidations_total"
	fallbacksMetric      = "shardwalk_list_fallbacks_total"
	rpcBytesMetric       = "shardwalk_rpc_sent_bytes_total"

	scrapeTimeout = 5 * time.Second
	// Sampling slows down with the node count, to keep its own cost constant.
	minSampleInterval     = 2 * time.Second
	sampleIntervalPerNode = 50 * time.Millisecond
)

// ServerUsage is what the servers' metrics show for a run, summed over nodes.
// It includes the cost of background writes.
type ServerUsage struct {
	CPUSeconds         float64 `json:"cpu_seconds"`
	ScannedRecords     float64 `json:"scanned_records"`
	BlockWalks         float64 `json:"block_walks"`
	BlockRevalidations float64 `json:"block_revalidations"`
	Fallbacks          float64 `json:"fallbacks"`
	RPCBytes           float64 `json:"rpc_bytes"`
	// ResidentMiB holds, for each sample, the resident memory of the largest node.
	ResidentMiB []int `json:"largest_node_resident_mib"`
}

func (u *ServerUsage) getPeakResidentMiB() float64 {
	return float64(slices.Max(append([]int{0}, u.ResidentMiB...)))
}

// metricValues maps a metric's name to its sum over all labels.
type metricValues map[string]float64

// serverMonitor accumulates the growth of the servers' counters.
type serverMonitor struct {
	urls     []string
	client   *http.Client
	previous []metricValues // The last successful sample of each URL.
	usage    ServerUsage
}

func newServerMonitor(urls []string) *serverMonitor {
	client := &http.Client{Timeout: scrapeTimeout, Transport: &http.Transport{DisableCompression: true}}
	return &serverMonitor{urls: urls, client: client, previous: make([]metricValues, len(urls))}
}

func (m *serverMonitor) getInterval() time.Duration {
	return max(minSampleInterval, time.Duration(len(m.urls))*sampleIntervalPerNode)
}

// sample reads every node. It returns an error only if none answers.
func (m *serverMonitor) sample(ctx context.Context) error {
	samples := make([]metricValues, len(m.urls))
	var group errgroup.Group
	group.SetLimit(adminConcurrency)
	for index, url := range m.urls {
		group.Go(func() (err error) {
			if samples[index], err = m.scrape(ctx, url); err != nil {
				return fmt.Errorf("read metrics from %s: %w", url, err)
			}
			return nil
		})
	}
	err := group.Wait()
	largestResident := 0.0
	for index, current := range samples {
		if current != nil {
			m.accumulate(m.previous[index], current)
			m.previous[index], largestResident, err = current, max(largestResident, current[memoryMetric]), nil
		}
	}
	m.usage.ResidentMiB = append(m.usage.ResidentMiB, int(largestResident)>>20)
	return err
}

func (m *serverMonitor) accumulate(previous, current metricValues) {
	if previous == nil {
		return
	}
	if current[cpuMetric] < previous[cpuMetric] { // The node restarted, so its counters began at zero.
		previous = nil
	}
	for name, total := range map[string]*float64{
		cpuMetric:            &m.usage.CPUSeconds,
		scannedRecordsMetric: &m.usage.ScannedRecords,
		blockWalksMetric:     &m.usage.BlockWalks,
		revalidationsMetric:  &m.usage.BlockRevalidations,
		fallbacksMetric:      &m.usage.Fallbacks,
		rpcBytesMetric:       &m.usage.RPCBytes,
	} {
		*total += current[name] - previous[name]
	}
}

func (m *serverMonitor) scrape(ctx context.Context, url string) (metricValues, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return nil, err
	}
	response, err := m.client.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("status %s", response.Status)
	}
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, err := parser.TextToMetricFamilies(response.Body)
	if err != nil {
		return nil, err
	}
	values := metricValues{}
	for name, family := range families {
		for _, metric := range family.GetMetric() {
			values[name] += metric.GetCounter().GetValue() + metric.GetGauge().GetValue()
		}
	}
	return values, nil
}

// finish takes the last sample. It returns nil if there are no metrics URLs.
func (m *serverMonitor) finish(ctx context.Context) *ServerUsage {
	defer m.client.CloseIdleConnections()
	if len(m.urls) == 0 {
		return nil
	}
	_ = m.sample(ctx) // The earlier samples still count.
	return &m.usage
}
