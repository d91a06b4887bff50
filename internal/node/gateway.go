package node

import (
	"log/slog"
	"path/filepath"

	"github.com/prometheus/client_golang/prometheus"

	"shardwalk/internal/cluster/ticket"
	"shardwalk/internal/config"
	"shardwalk/internal/node/statedir"
	"shardwalk/internal/s3/addressing"
	"shardwalk/internal/s3/sigv4"
	"shardwalk/internal/s3/usage"
	"shardwalk/internal/s3api"
	"shardwalk/internal/store/accesskey"
)

// GatewayOptions configure a Gateway. Registerer may be nil.
type GatewayOptions struct {
	Secrets  *config.Secrets
	Settings config.Settings
	// EndpointNames are the host names, besides localhost, at which clients reach the gateway.
	EndpointNames []string
	// ListNodeEndpoints is that of s3api.Options.
	ListNodeEndpoints func() []string
	// StateDirectory, unless it is empty, keeps the revocations of access keys across a restore.
	StateDirectory string
	Logger         *slog.Logger
	Registerer     prometheus.Registerer
}

// Gateway is the S3 API of a Core, without sockets.
type Gateway struct {
	Keys        *accesskey.Store
	Credentials *accesskey.Cache
	Hosts       *addressing.Resolver
	Verifier    *sigv4.Verifier
	Usage       *usage.Meter
	Handler     *s3api.Handler
	// Tickets must wrap the handler that proxies call.
	Tickets *ticket.Server
}

// NewGateway returns the S3 API of c, and must precede the first call that its Mux serves. Its background work ends with Close.
func (c *Core) NewGateway(options GatewayOptions) (*Gateway, error) {
	records := accesskey.QuorumRecords{Client: c.Client, Walker: c.Walker}
	keys, err := accesskey.NewStore(records, options.Secrets.DeriveKey(config.PurposeAccessKeys), c.Client.Now, options.Logger)
	if err != nil {
		return nil, err
	}
	keys.GetEpoch = func() uint64 { return c.Client.Layout.GetPlacement().KeyEpoch }
	if options.StateDirectory != "" {
		keys.OpenRevocationFile(filepath.Join(options.StateDirectory, statedir.RevocationFileName))
		c.tasks.Go(func() { keys.ReapplyRevocations(c.lifetime) })
	}
	gateway := &Gateway{Keys: keys, Credentials: accesskey.NewCache(keys, options.Secrets.RootAccessKey, options.Secrets.RootSecretKey)}
	gateway.Credentials.MayExtendHandoffWait = c.Client.MayExtendHandoffWait
	c.tasks.Go(func() { gateway.Credentials.Run(c.lifetime) })
	gateway.Usage = usage.NewMeter()
	gateway.Hosts = addressing.NewResolver(options.EndpointNames...)
	gateway.Verifier = sigv4.NewVerifier(sigv4.Options{Keys: gateway.Credentials, Hosts: gateway.Hosts, MaxSkew: options.Settings.S3.MaxClockSkew})
	var requestLog slog.Handler
	if options.Settings.S3.RequestLog != config.LogNone {
		requestLog = options.Logger.Handler()
	}
	gateway.Handler = s3api.NewHandler(s3api.Options{
		Verifier: gateway.Verifier, Hosts: gateway.Hosts, Objects: c.Objects, Buckets: c.Buckets, Listing: c.Listing, Blocks: c.Blocks,
		ContinuationKey:       options.Secrets.DeriveKey(config.PurposeDownloads),
		CheckLifecycleSupport: c.Lifecycle.CheckClockCount,
		CheckService:          c.Tables.CheckRestored, ExplainOutage: c.explainOutage, Usage: gateway.Usage, RequestLog: requestLog, LogsAllRequests: options.Settings.S3.RequestLog == config.LogAll,
		MaxConcurrentRequests: options.Settings.S3.MaxRequests, MemoryLimitBytes: int64(options.Settings.Runtime.MemoryLimitBytes),
		TrustedLoadBalancers: options.Settings.S3.TrustedLoadBalancers, ListNodeEndpoints: options.ListNodeEndpoints, Logger: options.Logger, Registerer: options.Registerer,
	})
	gateway.Tickets = ticket.NewServer(c.lifetime, ticket.Options{
		Key: options.Secrets.DeriveKey(config.PurposeTickets), Node: c.node, Transport: c.Client.Transport, Mux: c.mux, Logger: options.Logger,
	})
	return gateway, nil
}
