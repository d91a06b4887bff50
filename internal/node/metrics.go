package node

import (
	"strconv"

	"github.com/prometheus/client_golang/prometheus"

	"shardwalk/internal/admin"
	"shardwalk/internal/version"
)

// statusCollector exports the node's part of "shardwalk status", so that alerts and the command agree.
type statusCollector struct{ server *server }

var (
	infoMetric  = prometheus.NewDesc("shardwalk_node_info", "Always 1.", []string{"node", "version"}, nil)
	readyMetric = prometheus.NewDesc("shardwalk_node_ready", "1 if /-/ready answers 200.", nil, nil)
	// Every node exports the quorum, so a rule can subtract it from a sum over a set's disks.
	quorumMetric   = prometheus.NewDesc("shardwalk_node_set_quorum", "Voting disks that a set needs.", nil, nil)
	setCountMetric = prometheus.NewDesc("shardwalk_node_set_count", "Sets in the cluster.", nil, nil)
	rackMetric     = prometheus.NewDesc("shardwalk_node_rack_tolerance", "Racks that may fail while all disks are healthy. Absent without racks.", nil, nil)
	diskMetrics    = []struct {
		description *prometheus.Desc
		getValue    func(*admin.DiskStatus) float64
	}{
		{describeDiskMetric("healthy", "1 if the disk votes and has every shard."),
			func(disk *admin.DiskStatus) float64 { return convertBool(disk.State == admin.DiskHealthy) }},
		{describeDiskMetric("voting", "1 if the disk counts toward a quorum."),
			func(disk *admin.DiskStatus) float64 { return convertBool(disk.State.IsVoting()) }},
		{describeDiskMetric("reaches_quorum", "1 if the disk votes, and its node reaches a quorum of its set."),
			func(disk *admin.DiskStatus) float64 { return convertBool(disk.State.IsVoting() && !disk.IsCutOff) }},
		{describeDiskMetric("total_bytes", "Size of the disk's file system."),
			func(disk *admin.DiskStatus) float64 { return float64(disk.TotalBytes) }},
		{describeDiskMetric("free_bytes", "Free space of the disk's file system."),
			func(disk *admin.DiskStatus) float64 { return float64(disk.FreeBytes) }},
		{describeDiskMetric("sync_latency_seconds", "Recent mean time of a sync."),
			func(disk *admin.DiskStatus) float64 { return disk.SyncLatencySeconds }},
		{describeDiskMetric("missing_objects", "Objects whose shard on this disk is not rebuilt yet."),
			func(disk *admin.DiskStatus) float64 { return float64(disk.MissingObjects) }},
		{describeDiskMetric("rebuild_seconds_left", "Estimated time until those objects are rebuilt, or 0 without an estimate."),
			func(disk *admin.DiskStatus) float64 { return disk.RebuildSecondsLeft }},
		{describeDiskMetric("purge_overdue_seconds", "Time beyond maintenance.purge_interval for which the disk has had tombstones and finished no purge."),
			func(disk *admin.DiskStatus) float64 { return disk.PurgeOverdueSeconds }},
		{describeDiskMetric("scrub_overdue_seconds", "Time beyond maintenance.scrub_interval for which the disk has finished no scrub."),
			func(disk *admin.DiskStatus) float64 { return disk.ScrubOverdueSeconds }},
		{describeDiskMetric("unrecoverable_objects", "Objects whose shard on this disk cannot be rebuilt."),
			func(disk *admin.DiskStatus) float64 { return float64(disk.UnrecoverableObjects) }},
	}
)

func describeDiskMetric(name, help string) *prometheus.Desc {
	return prometheus.NewDesc("shardwalk_node_disk_"+name, help, []string{"set", "index", "path"}, nil)
}

func convertBool(value bool) float64 {
	if value {
		return 1
	}
	return 0
}

func (c statusCollector) Describe(descriptions chan<- *prometheus.Desc) {
	prometheus.DescribeByCollect(c, descriptions)
}

func (c statusCollector) Collect(metrics chan<- prometheus.Metric) {
	sendGauge := func(description *prometheus.Desc, value float64, labels ...string) {
		metrics <- prometheus.MustNewConstMetric(description, prometheus.GaugeValue, value, labels...)
	}
	cluster, member := c.server.Cluster, c.server.Cluster.Nodes[c.server.Index]
	sendGauge(infoMetric, 1, member.Name, version.Get())
	sendGauge(readyMetric, convertBool(c.server.CheckReady() == nil))
	sendGauge(quorumMetric, float64(cluster.Layout.Quorum()))
	sendGauge(setCountMetric, float64(len(c.server.core.Client.Layout.GetPlacement().Sets)))
	if exposure := cluster.ListRacks().MeasureTable(c.server.core.Client.Layout.GetPlacement().Table, cluster.Parity, nil); exposure != nil {
		sendGauge(rackMetric, float64(exposure.Tolerance))
	}
	for _, disk := range c.server.GetDiskStatuses() {
		for _, metric := range diskMetrics {
			sendGauge(metric.description, metric.getValue(&disk), strconv.Itoa(int(disk.Set)), strconv.Itoa(int(disk.Index)), disk.Path)
		}
	}
}
