package proxy

import (
	"context"
	"errors"
	"fmt"
	"regexp"
	"sync/atomic"
	"time"

	"shardwalk/internal/listing/blockclient"
	"shardwalk/internal/s3/addressing"
	"shardwalk/internal/s3/s3client"
	"shardwalk/internal/s3/sigv4"
	"shardwalk/internal/s3api"
)

const (
	describeTimeout = 10 * time.Second
	// While they are in use, the settings are read again after settingsInterval, or after retryInterval while there are none.
	settingsInterval = 10 * time.Second
	retryInterval    = 500 * time.Millisecond
)

// clusterSettings keeps a parser that reads requests as the nodes do: with their host names, clock and limit on skew.
type clusterSettings struct {
	lifetime context.Context
	keys     []Key
	clients  map[string]*blockclient.Client

	parser atomic.Pointer[s3api.ListingParser]
	// nodeEndpoints is nil until the cluster has described itself.
	nodeEndpoints atomic.Pointer[[]string]
	// refreshTime is when the last refresh began.
	refreshTime atomic.Pointer[time.Time]
}

// getParser does not wait. It returns nil until the cluster has described itself.
func (c *clusterSettings) getParser() *s3api.ListingParser {
	parser, interval := c.parser.Load(), settingsInterval
	if parser == nil {
		interval = retryInterval
	}
	if last := c.refreshTime.Load(); (last == nil || time.Since(*last) >= interval) && c.refreshTime.CompareAndSwap(last, new(time.Now())) {
		go func() {
			for _, key := range c.keys {
				if c.refresh(c.lifetime, key) == nil {
					return
				}
			}
		}()
	}
	return parser
}

// getNodeEndpoints returns blockapi.Description.NodeEndpoints. Like getParser, it starts a refresh that is due.
func (c *clusterSettings) getNodeEndpoints() []string {
	if c.getParser() == nil {
		return nil
	}
	return *c.nodeEndpoints.Load()
}

func (c *clusterSettings) refresh(ctx context.Context, signer Key) error {
	ctx, cancel := context.WithTimeout(ctx, describeTimeout)
	defer cancel()
	sendTime := time.Now()
	description, err := c.clients[signer.ID].FetchDescription(ctx)
	if err != nil {
		return err
	}
	// The verifier checks only signatures. Each listing is authorized by its lease.
	keys := sigv4.StaticKeys{}
	for _, key := range c.keys {
		keys[key.ID] = sigv4.Key{Secret: key.Secret, Permissions: sigv4.Permissions{Admin: true}}
	}
	hosts := addressing.NewResolver(description.EndpointNames...)
	verifier := sigv4.NewVerifier(sigv4.Options{
		Keys: keys, Hosts: hosts, MaxSkew: time.Duration(description.MaxSkewMillis) * time.Millisecond,
		Now: func() time.Time { return time.UnixMilli(description.TimeMillis).Add(time.Since(sendTime)) },
	})
	c.nodeEndpoints.Store(&description.NodeEndpoints)
	c.parser.Store(s3api.NewListingParser(verifier, hosts))
	return nil
}

// CheckCluster fails if no endpoint responds or if the cluster refuses one of the keys. It accepts a cluster
// that responds but cannot serve at the moment.
func (p *Proxy) CheckCluster(ctx context.Context) error {
	for index, key := range p.cluster.keys {
		switch err := p.cluster.refresh(ctx, key); {
		case err == nil:
		case errors.Is(err, blockclient.ErrUnsupported):
			return fmt.Errorf("the endpoints are not those of a Shardwalk cluster of this release: %w", err)
		case s3client.GetStatusCode(err) == 0:
			return fmt.Errorf("none of the %d endpoints, of which the first is %s, can be reached: %w", len(p.endpoints.Clients), p.endpoints.Clients[0].Endpoint(), err)
		case s3client.IsTransient(err):
			p.logger.Warn("the cluster cannot check an access key at the moment", "key", describeKey(key, index), "error", err)
		default:
			return fmt.Errorf("the cluster refuses a request with %s: %w", describeKey(key, index), err)
		}
	}
	return nil
}

// accessKeyIDPattern matches every generated id, and no generated secret.
var accessKeyIDPattern = regexp.MustCompile(`^[A-Z0-9]{1,20}$`)

// describeKey names key, which is at index in Options.Keys. It omits an unusual id, which may be a misplaced secret.
func describeKey(key Key, index int) string {
	if accessKeyIDPattern.MatchString(key.ID) {
		return "the access key " + key.ID
	} else if index == 0 {
		return "the access key of the environment or of --profile"
	}
	return fmt.Sprintf("the access key of profile %d of --extra-profiles", index)
}
