package config

import (
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"time"
)

// Settings are the values that may change between starts. GetFields documents each one.
type Settings struct {
	S3          S3Settings
	Listing     ListingSettings
	Storage     StorageSettings
	Maintenance MaintenanceSettings
	Runtime     RuntimeSettings
	// hasMemorySetting is set if the file or a flag has any of memoryKeys.
	hasMemorySetting bool
}

// S3Settings is the [s3] table.
type S3Settings struct {
	Domains              NameList
	TLSPrivateAuthority  bool
	TLSCertificateFile   string
	TLSKeyFile           string
	MaxClockSkew         time.Duration
	TrustedLoadBalancers NameList
	MaxConnections       int
	RequestLog           RequestLog
	MaxRequests          int
}

// RequestLog selects the requests that are logged.
type RequestLog string

// The values of RequestLog. LogAll shows who read or overwrote an object. It is not the default because it writes
// a line for each page and each read (journal/decisions/cluster/request-log.md).
const (
	LogNone    RequestLog = "none"
	LogDeletes RequestLog = "deletes"
	LogAll     RequestLog = "all"
)

// ListingSettings is the [listing] table.
type ListingSettings struct {
	MemoryCacheBytes ByteSize
	DiskCacheBytes   ByteSize
	ForceWalk        bool
	Rewalk           bool
	ScanAllDisks     bool
	ReadaheadBlocks  int
	TokenLifetime    time.Duration
}

// MinTokenLifetime is the lifetime that G5 promises.
const MinTokenLifetime = 15 * time.Minute

// StorageSettings is the [storage] table.
type StorageSettings struct {
	SmallObjectBytes ByteSize
	DiskCacheBytes   ByteSize
	// DirectWrites saves a small write two network hops in each phase. It is off because relayed writes cost
	// less CPU under load. Turn it on where writes are few and their latency matters most (journal/decisions/writes/write-relay.md).
	DirectWrites bool
}

// MaintenanceSettings is the [maintenance] table.
type MaintenanceSettings struct {
	PurgeInterval     time.Duration
	ScrubInterval     time.Duration
	OrphanInterval    time.Duration
	RetireAfter       time.Duration
	UploadLifetime    time.Duration
	LifecycleInterval time.Duration
	// The limits are zero, for none, because background work yields to clients by itself. Set one for a cost that no
	// latency shows, such as a metered link or a volume's burst credits (journal/decisions/overload/background-scheduler.md).
	RebuildBytesPerSecond ByteSize
	ScrubBytesPerSecond   ByteSize
	MoveBytesPerSecond    ByteSize
}

// RuntimeSettings is the [runtime] table.
type RuntimeSettings struct {
	MaxProcs         int
	MemoryLimitBytes ByteSize
	LogLevel         string
}

// GetDefaultSettings returns the settings of a node that has a machine to itself.
func GetDefaultSettings() Settings {
	return Settings{
		S3:      S3Settings{MaxClockSkew: 15 * time.Minute, MaxConnections: 4096, MaxRequests: 512, RequestLog: LogDeletes},
		Listing: ListingSettings{MemoryCacheBytes: 512 * MiB, DiskCacheBytes: 4 * GiB, ReadaheadBlocks: 24, TokenLifetime: MinTokenLifetime},
		Storage: StorageSettings{SmallObjectBytes: 16 * KiB, DiskCacheBytes: 256 * MiB},
		Maintenance: MaintenanceSettings{
			PurgeInterval: time.Minute, ScrubInterval: 7 * 24 * time.Hour, OrphanInterval: time.Minute, RetireAfter: time.Hour,
			UploadLifetime: 7 * 24 * time.Hour, LifecycleInterval: 24 * time.Hour,
		},
		Runtime: RuntimeSettings{MemoryLimitBytes: 1536 * MiB, LogLevel: "info"},
	}
}

// GetFields binds every setting. A new row here adds the file key and the flags of server and dev.
func (s *Settings) GetFields() []Field {
	return []Field{
		{"s3.domains", "host names, besides those of the nodes and localhost, at which clients reach the cluster, such as a load balancer's", &s.S3.Domains},
		{"s3.tls_private_authority", "serve TLS with certificates that each node issues from the cluster's private authority; init turns it on with --hosts", &s.S3.TLSPrivateAuthority},
		{"s3.tls_certificate_file", "PEM certificate chain to serve instead; with neither setting, nodes serve plain HTTP", &s.S3.TLSCertificateFile},
		{"s3.tls_key_file", "PEM private key of that certificate", &s.S3.TLSKeyFile},
		{"s3.max_clock_skew", "largest accepted difference between a request's timestamp and the node's clock", &s.S3.MaxClockSkew},
		{"s3.trusted_load_balancers", "IP addresses of load balancers that buffer uploads and always overwrite X-Shardwalk-Request-Time, as the nginx example does; a signature from there need only have been valid when its upload began", &s.S3.TrustedLoadBalancers},
		{"s3.max_connections", "open client connections of a node; at most one for every 96 KiB of runtime.memory_limit_bytes beyond 96 MiB; at the limit, those of the access key that has the most are closed first", &s.S3.MaxConnections},
		{"s3.max_requests", "requests in progress on a node in each of four classes (listings, large transfers, writes up to 32 KiB, the rest), and an eighth as many with a body of 32 to 512 KiB; in each class four times the setting may wait, but only as many small reads or writes of an access key as it completes in 2 to 4 s; further ones get 503 SlowDown", &s.S3.MaxRequests},
		{"s3.request_log", "requests that get a log line, at any log level: deletes (bucket changes too), all or none", (*string)(&s.S3.RequestLog)},
		{"listing.memory_cache_bytes", "memory for a node's listing cache", &s.Listing.MemoryCacheBytes},
		{"listing.disk_cache_bytes", "space for listing blocks in a node's cache directory", &s.Listing.DiskCacheBytes},
		{"listing.force_walk", "serve every page from a fresh walk, without the cache", &s.Listing.ForceWalk},
		{"listing.rewalk", "refresh a cached block by walking it again instead of revalidating it", &s.Listing.Rewalk},
		{"listing.scan_all_disks", "scan all disks of a set instead of a quorum with hedging", &s.Listing.ScanAllDisks},
		{"listing.readahead_blocks", "blocks walked ahead of a lister", &s.Listing.ReadaheadBlocks},
		{"listing.token_lifetime", "time for which a node, and a proxy that uses it, accepts a continuation token; at least 15m", &s.Listing.TokenLifetime},
		{"storage.small_object_bytes", "objects up to this size get twice the parity, so their writes never wait for a slow disk", &s.Storage.SmallObjectBytes},
		{"storage.disk_cache_bytes", "memory for the index block cache that a node's disks share", &s.Storage.DiskCacheBytes},
		{"storage.direct_writes", "send small writes to each disk directly instead of through a relay in its group", &s.Storage.DirectWrites},
		{"maintenance.purge_interval", "time between purges of a set's tombstones", &s.Maintenance.PurgeInterval},
		{"maintenance.scrub_interval", "time between checksum scrubs of a disk", &s.Maintenance.ScrubInterval},
		{"maintenance.orphan_interval", "time between clean-ups of shards whose write never committed", &s.Maintenance.OrphanInterval},
		{"maintenance.retire_after", "time for which a disk may be absent before its set purges without it", &s.Maintenance.RetireAfter},
		{"maintenance.upload_lifetime", "age at which an incomplete multipart upload is aborted; checked every 10 minutes", &s.Maintenance.UploadLifetime},
		{"maintenance.lifecycle_interval", "time between scans for what lifecycle rules expire; after a start, a failure, a pause or a change of the rules it is at most an hour", &s.Maintenance.LifecycleInterval},
		{"maintenance.rebuild_bytes_per_second", "limit on the object bytes that a node rebuilds; 0 sets none", &s.Maintenance.RebuildBytesPerSecond},
		{"maintenance.scrub_bytes_per_second", "limit on the disk bytes that a node scrubs; 0 sets none", &s.Maintenance.ScrubBytesPerSecond},
		{"maintenance.move_bytes_per_second", "limit on the disk bytes that a node copies or deletes when nodes are added or removed; 0 sets none", &s.Maintenance.MoveBytesPerSecond},
		{"runtime.max_procs", "GOMAXPROCS of a node; 0 uses every core", &s.Runtime.MaxProcs},
		{"runtime.memory_limit_bytes", "soft memory limit of a node, caches included; 0 sets none; unless this or a memory cache is set, all three grow with the machine's memory", &s.Runtime.MemoryLimitBytes},
		{"runtime.log_level", "debug, info, warn or error", &s.Runtime.LogLevel},
	}
}

// GetLogLevel parses LogLevel.
func (s *RuntimeSettings) GetLogLevel() (slog.Level, error) {
	var level slog.Level
	if err := level.UnmarshalText([]byte(s.LogLevel)); err != nil {
		return 0, fmt.Errorf("%q is not a log level: write debug, info, warn or error", s.LogLevel)
	}
	return level, nil
}

// Validate checks the constraints that the parser of a single value cannot.
func (s *Settings) Validate() error {
	if _, err := s.Runtime.GetLogLevel(); err != nil {
		return &keyError{"runtime.log_level", err}
	}
	for _, address := range s.S3.TrustedLoadBalancers {
		if !isIPAddress(address) {
			return &keyError{"s3.trusted_load_balancers", fmt.Errorf("expected an IP address, not %q", address)}
		}
	}
	s.S3.RequestLog = RequestLog(strings.ToLower(string(s.S3.RequestLog)))
	cacheBytes := s.Listing.MemoryCacheBytes + s.Storage.DiskCacheBytes
	switch {
	case s.S3.TLSCertificateFile != "" && s.S3.TLSKeyFile == "":
		return &keyError{"s3.tls_certificate_file", errors.New("set s3.tls_key_file too")}
	case s.S3.TLSCertificateFile == "" && s.S3.TLSKeyFile != "":
		return &keyError{"s3.tls_key_file", errors.New("set s3.tls_certificate_file too")}
	case !slices.Contains([]RequestLog{LogNone, LogDeletes, LogAll}, s.S3.RequestLog):
		return &keyError{"s3.request_log", fmt.Errorf("expected deletes, all or none, not %q", s.S3.RequestLog)}
	case s.S3.MaxConnections == 0:
		return &keyError{"s3.max_connections", errors.New("expected at least 1")}
	case s.S3.MaxRequests == 0:
		return &keyError{"s3.max_requests", errors.New("expected at least 1")}
	case s.Listing.TokenLifetime < MinTokenLifetime:
		return &keyError{"listing.token_lifetime", fmt.Errorf("expected at least 15m, which clients may rely on, not %v", s.Listing.TokenLifetime)}
	case s.Runtime.MemoryLimitBytes != 0 && s.Runtime.MemoryLimitBytes <= cacheBytes:
		return &keyError{"runtime.memory_limit_bytes", fmt.Errorf(
			"%s does not exceed listing.memory_cache_bytes plus storage.disk_cache_bytes (%s): raise the limit or shrink a cache",
			s.Runtime.MemoryLimitBytes, cacheBytes)}
	}
	return nil
}

// keyError is an invalid value. The file reader adds the line of key.
type keyError struct {
	key   string
	cause error
}

func (e *keyError) Error() string { return e.key + ": " + e.cause.Error() }

// Overrides maps setting keys to the text of values that replace those of the cluster file.
type Overrides map[string]string

// ApplyOverrides changes the settings and validates the result.
func (s *Settings) ApplyOverrides(overrides Overrides) error {
	values := make(map[string]any, len(overrides))
	for key, text := range overrides {
		values[key] = text
	}
	if err := assignFields(values, "", s.GetFields()); err != nil {
		return err
	}
	s.hasMemorySetting = s.hasMemorySetting || hasMemoryKey(values)
	return s.Validate()
}

// FormatFlags returns the overrides as command-line flags, in a fixed order.
func (o Overrides) FormatFlags() []string {
	var flags []string
	for _, key := range slices.Sorted(maps.Keys(o)) {
		flags = append(flags, "--"+Field{Key: key}.GetFlagName()+"="+o[key])
	}
	return flags
}
