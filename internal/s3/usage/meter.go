// Package usage counts a node's S3 requests by access key and bucket, in bounded memory.
package usage

import (
	"maps"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

const (
	// maxAccountCount bounds the accounts that name a bucket. Further requests count under their key and no bucket.
	maxAccountCount = 4000
	// maxBucketsPerKey keeps one key that names many buckets from using up the accounts of the others.
	maxBucketsPerKey = 200
)

// Account is what requests are counted under. AccessKeyID is empty for requests that were not authenticated,
// and Bucket for those that named no bucket of their key.
type Account struct {
	AccessKeyID string `json:"access_key"`
	Bucket      string `json:"bucket"`
}

// Counts describe the requests of an account. All include the pages that proxies reported.
type Counts struct {
	Requests uint64 `json:"requests"`
	// Errors counts the responses with a status of 400 or more, and ServerErrors those of them from 500 on.
	Errors        uint64 `json:"errors"`
	ServerErrors  uint64 `json:"server_errors"`
	ReceivedBytes uint64 `json:"received_bytes"`
	SentBytes     uint64 `json:"sent_bytes"`
	Pages         uint64 `json:"pages"`
	ProxiedPages  uint64 `json:"proxied_pages"`
	// Delayed counts the requests that waited long for admission and then ran, and Refused those that were not admitted.
	Delayed uint64 `json:"delayed"`
	Refused uint64 `json:"refused"`
}

// counters has one row for each field of Counts.
var counters = []struct {
	description *prometheus.Desc
	getField    func(*Counts) *uint64
}{
	{describeCounter("requests", "S3 requests, and pages that proxies answered."), func(c *Counts) *uint64 { return &c.Requests }},
	{describeCounter("errors", "Responses with a status of 400 or more."), func(c *Counts) *uint64 { return &c.Errors }},
	{describeCounter("server_errors", "Responses with a status of 500 or more."), func(c *Counts) *uint64 { return &c.ServerErrors }},
	{describeCounter("received_bytes", "Bytes of request bodies."), func(c *Counts) *uint64 { return &c.ReceivedBytes }},
	{describeCounter("sent_bytes", "Bytes of response bodies."), func(c *Counts) *uint64 { return &c.SentBytes }},
	{describeCounter("pages", "Listing pages, from this node or a proxy."), func(c *Counts) *uint64 { return &c.Pages }},
	{describeCounter("proxied_pages", "Listing pages that proxies answered."), func(c *Counts) *uint64 { return &c.ProxiedPages }},
	{describeCounter("delayed", "Requests that ran after a wait of over 50 ms for admission."), func(c *Counts) *uint64 { return &c.Delayed }},
	{describeCounter("refused", "Requests that admission control answered with SlowDown."), func(c *Counts) *uint64 { return &c.Refused }},
}

func describeCounter(name, help string) *prometheus.Desc {
	return prometheus.NewDesc("shardwalk_usage_"+name+"_total", help, []string{"access_key", "bucket"}, nil)
}

// Add adds other to c.
func (c *Counts) Add(other Counts) {
	c.Requests += other.Requests
	c.Errors += other.Errors
	c.ServerErrors += other.ServerErrors
	c.ReceivedBytes += other.ReceivedBytes
	c.SentBytes += other.SentBytes
	c.Pages += other.Pages
	c.ProxiedPages += other.ProxiedPages
	c.Delayed += other.Delayed
	c.Refused += other.Refused
}

// Subtract removes earlier, which are former counts of the same account, from c.
func (c *Counts) Subtract(earlier Counts) {
	for _, counter := range counters {
		*counter.getField(c) -= *counter.getField(&earlier)
	}
}

// Meter holds the counts since a node started. It is safe for concurrent use, and is a prometheus.Collector.
type Meter struct {
	mutex    sync.Mutex // guards the fields below
	accounts map[Account]*Counts
	// accountCounts and lastUses are indexed by access key id.
	accountCounts map[string]int
	lastUses      map[string]time.Time
}

// NewMeter returns an empty meter.
func NewMeter() *Meter {
	return &Meter{accounts: map[Account]*Counts{}, accountCounts: map[string]int{}, lastUses: map[string]time.Time{}}
}

// AddCounts adds counts to account.
func (m *Meter) AddCounts(account Account, counts Counts) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	total := m.accounts[account]
	if total == nil && (len(m.accounts) >= maxAccountCount || m.accountCounts[account.AccessKeyID] >= maxBucketsPerKey) {
		account.Bucket = ""
		total = m.accounts[account]
	}
	if total == nil {
		total = new(Counts)
		account = Account{strings.Clone(account.AccessKeyID), strings.Clone(account.Bucket)} // They are parts of a request's header.
		m.accounts[account] = total
		m.accountCounts[account.AccessKeyID]++
	}
	total.Add(counts)
}

// RecordUse notes that a request was authenticated with the access key.
func (m *Meter) RecordUse(accessKeyID string, now time.Time) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if now.Unix() != m.lastUses[accessKeyID].Unix() {
		m.lastUses[strings.Clone(accessKeyID)] = now.UTC().Truncate(time.Second)
	}
}

// GetCounts returns a copy of all counts.
func (m *Meter) GetCounts() map[Account]Counts {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	copied := make(map[Account]Counts, len(m.accounts))
	for account, counts := range m.accounts {
		copied[account] = *counts
	}
	return copied
}

// GetLastUses returns the time of each access key's last request, to the second.
func (m *Meter) GetLastUses() map[string]time.Time {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return maps.Clone(m.lastUses)
}

// Describe implements prometheus.Collector.
func (m *Meter) Describe(descriptions chan<- *prometheus.Desc) {
	for _, counter := range counters {
		descriptions <- counter.description
	}
}

// Collect implements prometheus.Collector.
func (m *Meter) Collect(metrics chan<- prometheus.Metric) {
	for account, counts := range m.GetCounts() {
		for _, counter := range counters {
			metrics <- prometheus.MustNewConstMetric(counter.description, prometheus.CounterValue, float64(*counter.getField(&counts)), account.AccessKeyID, account.Bucket)
		}
	}
}
