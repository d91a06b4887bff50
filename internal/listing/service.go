// Package listing assembles pages. Following a listing's pages returns every key that was acknowledged
// before the first page and not deleted since, exactly once and in ascending order (G2 to G4), whether the
// pages come from the cache or from fresh walks. Without a quorum in every set it returns an error.
package listing

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/semaphore"

	"shardwalk/internal/listing/boundary"
	"shardwalk/internal/listing/listcache"
	"shardwalk/internal/listing/page"
	"shardwalk/internal/listing/token"
	"shardwalk/internal/record"
	"shardwalk/internal/replication/walk"
	"shardwalk/internal/store/bucket"
)

const (
	// MaxPageSize is the most entries that a page has.
	MaxPageSize = page.MaxSize
	// maxTrackedPasses bounds the passes whose next request a gateway recognizes.
	maxTrackedPasses = 4096
)

// Source says where a page's entries came from.
type Source string

// The sources. A page is from the cache only if no part of it came from a fresh walk.
const (
	SourceCache Source = "cache"
	SourceWalk  Source = "walk"
)

// Options configure a Service.
type Options struct {
	Buckets    *bucket.Store
	Boundaries *boundary.Index
	Cache      *listcache.Cache
	TokenKey   []byte
	// TokenLifetime is the setting listing.token_lifetime.
	TokenLifetime time.Duration
	Now           func() time.Time
	// CheckClock, which may be nil, fails while Now may be wrong.
	CheckClock func() error
	// ForcesWalk serves every page from a fresh walk. It needs no cache memory, and is off because each page
	// then costs tens of times more. Turn it on to rule out the cache in a diagnosis (journal/decisions/listing/listing-wave.md).
	ForcesWalk bool
	Registerer prometheus.Registerer
}

// Service lists buckets from one gateway. It is safe for concurrent use.
type Service struct {
	options Options
	tokens  *token.Codec
	// nextPages maps where each recent truncated page ended to that page, which shows the listers that stay on this gateway.
	nextPages *lru.Cache[pageStart, servedPage]

	walkSlots       *semaphore.Weighted
	queuedWalkCount atomic.Int32
	walkReserve     walkReserve
	// bypassesPeers is set while this gateway can walk and the nodes that share walks and blocks cannot, as in a partial
	// partition. isProbingPeers is set during the shared walk that tests whether that has ended.
	bypassesPeers, isProbingPeers atomic.Bool

	pages         map[Source]prometheus.Counter
	fallbacks     *prometheus.CounterVec
	fallbackPages prometheus.Counter
	pageSeconds   prometheus.Histogram
}

type pageStart struct {
	bucket   record.BucketID
	position string
}

// servedPage is the pageCount-th page of a pass.
type servedPage struct {
	start     string
	pageCount uint32
}

// New returns a service.
func New(options Options) *Service {
	factory := promauto.With(options.Registerer)
	pages := factory.NewCounterVec(prometheus.CounterOpts{Name: "shardwalk_list_pages_total", Help: "Listing pages served, by source."}, []string{"source"})
	service := &Service{
		options: options, tokens: token.NewCodec(options.TokenKey, options.TokenLifetime), walkSlots: semaphore.NewWeighted(maxConcurrentWalks),
		pages:         map[Source]prometheus.Counter{SourceCache: pages.WithLabelValues(string(SourceCache)), SourceWalk: pages.WithLabelValues(string(SourceWalk))},
		fallbacks:     factory.NewCounterVec(prometheus.CounterOpts{Name: "shardwalk_list_fallbacks_total", Help: "Fallbacks of pages from the cache to a fresh walk, and from a shared walk to their own, by reason."}, []string{"reason"}),
		fallbackPages: factory.NewCounter(prometheus.CounterOpts{Name: "shardwalk_list_fallback_pages_total", Help: "Listing pages served after at least one fallback."}),
		pageSeconds: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "shardwalk_list_page_seconds", Help: "Time to assemble a listing page.", Buckets: prometheus.ExponentialBuckets(0.0001, 2, 18),
			NativeHistogramBucketFactor: 1.05, // The status reads these finer buckets.
		}),
	}
	for _, reason := range fallbackReasons {
		service.fallbacks.WithLabelValues(string(reason))
	}
	service.nextPages, _ = lru.New[pageStart, servedPage](maxTrackedPasses) // It fails only for a size below 1.
	return service
}

// Request asks for one page.
type Request = page.Request

// Page describes the entries that a page.Sink received.
type Page struct {
	page.Result
	NextToken string
	Source    Source

	hasFallenBack bool
}

// List writes one page to sink. An error from the token matches token.ErrInvalid.
func (s *Service) List(ctx context.Context, request *Request, sink page.Sink) (Page, error) {
	startTime := time.Now()
	pass := token.Token{Position: request.GetPositionAfter(request.After)}
	if request.Token != nil {
		var err error
		if pass, err = s.tokens.DecodeByClock(request.Listing, *request.Token, s.options.Now, s.options.CheckClock); err != nil {
			return Page{}, err
		}
	}
	var listed Page
	err := s.options.Buckets.WithBucket(ctx, request.BucketName, func(current bucket.Bucket) (err error) {
		if request.Token != nil && pass.Bucket != current.ID {
			// The cached record may be the stale one of the two.
			if current, err = s.options.Buckets.Get(ctx, request.BucketName); err != nil {
				return err
			}
			if pass.Bucket != current.ID {
				return fmt.Errorf("%w, since the bucket was deleted and created again", token.ErrWrongListing)
			}
		}
		sink.Reset()
		listed, err = s.listBucket(ctx, request, current, pass, sink)
		return err
	})
	if err == nil {
		s.countPage(&listed, startTime)
	}
	return listed, err
}

func (s *Service) countPage(listed *Page, startTime time.Time) {
	if s.pages[listed.Source].Inc(); listed.hasFallenBack {
		s.fallbackPages.Inc()
	}
	s.pageSeconds.Observe(time.Since(startTime).Seconds())
}

// confirmEmptyPage serves a page that can hold no key. It scans no disk, so nothing else would reveal a deleted bucket or
// a set without a quorum (I3).
func (s *Service) confirmEmptyPage(ctx context.Context, request *Request, current bucket.Bucket) error {
	if _, err := s.options.Buckets.Get(ctx, request.BucketName); err != nil {
		return err
	}
	reader := &pageReader{service: s, bucket: current, accessKeyID: request.AccessKeyID, startTime: time.Now()}
	err := reader.confirmQuorum(ctx)
	if err != nil && !isFinalError(ctx, err) {
		// In a partial partition, this node may reach quorums that the nodes that it has asked do not.
		reader.query.Range, reader.query.EntryCount = walk.Range{Bucket: current.ID, End: record.Successor("")}, 1
		_, err = reader.walkFresh(ctx)
	}
	return err
}

func (s *Service) listBucket(ctx context.Context, request *Request, current bucket.Bucket, pass token.Token, sink page.Sink) (Page, error) {
	pass.Bucket = current.ID
	if request.MaxEntries == 0 || pass.Position >= request.GetEnd() {
		return Page{Source: SourceWalk}, s.confirmEmptyPage(ctx, request, current)
	}
	reader, err := s.newPageReader(ctx, request, current, &pass)
	if err != nil {
		return Page{}, err
	}
	result, err := page.Assemble(ctx, request, pass.Position, reader, sink)
	// No pass ends beyond parity (I3). A walk or a barrier has found the quorums by itself.
	needsConfirmation := !result.IsTruncated || s.options.Cache.IsConfirmationDue()
	if err == nil && needsConfirmation && reader.source == SourceCache && reader.query.Epoch != 0 {
		if err = reader.confirmQuorum(ctx); err != nil && !isFinalError(ctx, err) {
			reader.fallBack(reasonNoBlock)
			sink.Reset()
			result, err = page.Assemble(ctx, request, pass.Position, reader, sink)
		}
	}
	if err != nil {
		return Page{}, err
	}
	listed := Page{Result: result, Source: reader.source, hasFallenBack: reader.hasFallenBack}
	if result.IsTruncated {
		served := servedPage{pass.Position, pass.PageCount + 1}
		pass.Position, pass.PageCount = result.NextPosition, served.pageCount
		if request.ReturnsToken {
			listed.NextToken = s.tokens.Encode(request.Listing, pass, s.options.Now())
			s.nextPages.Add(pageStart{pass.Bucket, pass.Position}, served)
		}
		// A V2 lister may ignore the token and send start-after.
		if request.Token == nil {
			s.nextPages.Add(pageStart{pass.Bucket, request.GetPositionAfter(result.LastEntry)}, served)
		}
	}
	return listed, nil
}

// FindSplitPoints returns at most rangeCount-1 ascending keys that cut the objects under prefix into ranges of similar size.
func (s *Service) FindSplitPoints(ctx context.Context, bucketName, prefix string, rangeCount int) ([]string, error) {
	current, err := s.options.Buckets.Get(ctx, bucketName)
	if err != nil {
		return nil, err
	}
	return s.options.Boundaries.FindSplitPoints(ctx, current.ID, prefix, rangeCount)
}

// RecordQuorumFailure notes that a request has found no quorum. No cached page is served until the quorums are confirmed.
func (s *Service) RecordQuorumFailure() { s.options.Cache.RecordQuorumFailure() }

// DropCache discards the node's listing blocks, in memory and on disk.
func (s *Service) DropCache() { s.options.Cache.Drop() }
