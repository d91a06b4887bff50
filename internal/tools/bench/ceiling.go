package bench

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"runtime"
	"strconv"

	"github.com/klauspost/compress/gzip"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"shardwalk/internal/s3/s3client"
)

const (
	ceilingSpecPath = "/-/ceiling"
	// CeilingMetricsPath is where a ceiling server reports its CPU and memory.
	CeilingMetricsPath = "/metrics"
	// DefaultMaxCeilingPages bounds the rendered pages to about 2.4 GB.
	DefaultMaxCeilingPages = 8000
)

// CeilingSpec says which pages a ceiling server holds.
type CeilingSpec struct {
	Seed uint64 `json:"seed,string"`
	// ObjectCount is the number of keys in a pass.
	ObjectCount int `json:"objects"`
	// MaxPageCount bounds the server's memory. A longer pass lists a smaller
	// dataset several times, which sends as many pages and bytes.
	MaxPageCount int `json:"max_pages"`
	// Gzip keeps a compressed copy of each page for clients that accept it.
	Gzip bool `json:"gzip"`
}

// NewCeilingSpec returns the ceiling that matches a wave on dataset.
func NewCeilingSpec(dataset *Dataset, options WaveOptions) CeilingSpec {
	return CeilingSpec{Seed: dataset.Seed, ObjectCount: dataset.ObjectCount, MaxPageCount: DefaultMaxCeilingPages, Gzip: options.Gzip}
}

// buildDataset returns the rendered dataset and how often a pass lists it.
func (s CeilingSpec) buildDataset() (dataset *Dataset, repeatCount int, err error) {
	if s.MaxPageCount < 1 {
		return nil, 0, fmt.Errorf("maximum page count %d must be at least 1", s.MaxPageCount)
	}
	repeatCount = max(divideRoundingUp(divideRoundingUp(s.ObjectCount, keysPerPage), s.MaxPageCount), 1)
	dataset, err = NewDataset(s.Seed, divideRoundingUp(s.ObjectCount, repeatCount))
	return dataset, repeatCount, err
}

func divideRoundingUp(numerator, denominator int) int {
	return (numerator + denominator - 1) / denominator
}

// ceilingServer sends pages that are already rendered, from memory, with no
// authentication: the most that any net/http server could deliver.
type ceilingServer struct {
	pages, compressedPages [][]byte
	// pageIndexes maps the last key of a page to the next page's index.
	pageIndexes map[string]int
}

// NewCeilingHandler renders the pages of spec and returns their server. It
// answers listings of any bucket by token, marker or start-after.
func NewCeilingHandler(ctx context.Context, spec CeilingSpec) (http.Handler, error) {
	dataset, _, err := spec.buildDataset()
	if err != nil {
		return nil, err
	}
	pageCount := divideRoundingUp(dataset.ObjectCount, keysPerPage)
	server := &ceilingServer{pages: make([][]byte, pageCount), compressedPages: make([][]byte, pageCount), pageIndexes: map[string]int{"": 0}}
	for pageIndex := 1; pageIndex < pageCount; pageIndex++ {
		server.pageIndexes[dataset.getKey(pageIndex*keysPerPage-1)] = pageIndex
	}
	err = runConcurrently(ctx, runtime.GOMAXPROCS(0), pageCount, func(_ context.Context, pageIndex int) (err error) {
		server.pages[pageIndex] = renderPage(dataset, pageIndex)
		if spec.Gzip {
			server.compressedPages[pageIndex], err = compressPage(server.pages[pageIndex])
		}
		return err
	})
	mux := http.NewServeMux()
	mux.Handle("GET /", server)
	mux.Handle("GET "+CeilingMetricsPath, promhttp.Handler())
	mux.HandleFunc("GET "+ceilingSpecPath, func(writer http.ResponseWriter, _ *http.Request) {
		_ = json.NewEncoder(writer).Encode(spec) // A failed write means that the client has gone.
	})
	return mux, err
}

func renderPage(dataset *Dataset, pageIndex int) []byte {
	start := pageIndex * keysPerPage
	end := min(start+keysPerPage, dataset.ObjectCount)
	page := fmt.Appendf(make([]byte, 0, 320*keysPerPage), `<?xml version="1.0" encoding="UTF-8"?>`+"\n"+
		`<ListBucketResult xmlns="http://s3.amazonaws.com/doc/2006-03-01/"><Name>ceiling</Name><Prefix></Prefix>`+
		`<KeyCount>%d</KeyCount><MaxKeys>%d</MaxKeys><IsTruncated>%t</IsTruncated>`, end-start, keysPerPage, end < dataset.ObjectCount)
	if end < dataset.ObjectCount {
		page = fmt.Appendf(page, "<NextContinuationToken>%d</NextContinuationToken>", pageIndex+1)
	}
	for cursor := dataset.newCursor(start); cursor.index < end; cursor.advance() {
		page = fmt.Appendf(page, `<Contents><Key>%s</Key><LastModified>2027-01-08T02:22:56.000Z</LastModified>`+
			`<ETag>"%s"</ETag><Size>%d</Size><StorageClass>STANDARD</StorageClass></Contents>`, cursor.key, dataset.contents.getETag(cursor.content), cursor.size)
	}
	return append(page, "</ListBucketResult>"...)
}

func compressPage(page []byte) ([]byte, error) {
	var compressed bytes.Buffer
	writer := gzip.NewWriter(&compressed)
	if _, err := writer.Write(page); err != nil {
		return nil, err
	}
	err := writer.Close()
	return compressed.Bytes(), err
}

func (s *ceilingServer) findPage(query url.Values) (pageIndex int, ok bool) {
	if query.Has("continuation-token") {
		pageIndex, err := strconv.Atoi(query.Get("continuation-token"))
		return pageIndex, err == nil && pageIndex >= 0 && pageIndex < len(s.pages)
	}
	pageIndex, ok = s.pageIndexes[query.Get("marker")+query.Get("start-after")]
	return pageIndex, ok && !query.Has("prefix") && !query.Has("delimiter")
}

func (s *ceilingServer) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	pageIndex, ok := s.findPage(request.URL.Query())
	if !ok {
		http.Error(writer, "the ceiling serves only whole pages of a full listing", http.StatusBadRequest)
		return
	}
	page := s.pages[pageIndex]
	if s.compressedPages[pageIndex] != nil && request.Header.Get("Accept-Encoding") == "gzip" {
		page = s.compressedPages[pageIndex]
		writer.Header().Set("Content-Encoding", "gzip")
	}
	writer.Header().Set("Content-Type", "application/xml")
	writer.Header().Set("Content-Length", strconv.Itoa(len(page)))
	_, _ = writer.Write(page) // A failed write means that the client has gone.
}

// RunCeilingWave runs the listers of options, without writers, against
// ceiling servers that all hold the same pages.
func RunCeilingWave(ctx context.Context, target *Target, options WaveOptions) (*Result, error) {
	var spec CeilingSpec
	err := target.Retry(ctx, 0, func(ctx context.Context, client *s3client.Client) error {
		body, err := client.Fetch(ctx, s3client.Request{Method: http.MethodGet, Path: ceilingSpecPath})
		if err == nil && json.Unmarshal(body, &spec) != nil {
			return s3client.ErrMalformedResponse
		}
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("ask the server started with \"bench ceiling --serve\" for its pages: %w", err)
	}
	if options.API == APIDirectories || (options.Gzip && !spec.Gzip) {
		return nil, fmt.Errorf("the ceiling serves no directory listings, and gzip only when its server has --gzip (api=%s, gzip=%t)", options.API, options.Gzip)
	}
	dataset, repeatCount, err := spec.buildDataset()
	if err != nil {
		return nil, err
	}
	options.Name, options.WritesPerSecond, options.Cold, options.repeatCount = "ceiling", 0, false, repeatCount
	options.StartProxy, options.Share.RunName = nil, "" // The ceiling stores no objects to meet through.
	result, err := RunWave(ctx, target, dataset, options)
	if err != nil {
		return nil, err
	}
	result.ObjectCount = spec.ObjectCount
	if repeatCount > 1 {
		result.Note = fmt.Sprintf("the server holds %d distinct pages, which a pass lists %d times", divideRoundingUp(dataset.ObjectCount, keysPerPage), repeatCount)
	}
	return result, nil
}
