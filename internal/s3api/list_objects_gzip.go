package s3api

import (
	"bytes"
	"net/http"
	"strconv"
	"strings"
	"sync"

	"github.com/klauspost/compress/gzip"
)

// minCompressedBytes is the size below which a page fits a few packets anyway.
const minCompressedBytes = 8 << 10

type compressor struct {
	writer *gzip.Writer
	output bytes.Buffer
}

var compressorPool = sync.Pool{New: func() any {
	writer, _ := gzip.NewWriterLevel(nil, gzip.BestSpeed) // It fails only for an invalid level.
	return &compressor{writer: writer}
}}

// writeCompressible sends a 200 response, with gzip if the client accepts it.
func (r *request) writeCompressible(body []byte) error {
	if len(body) < minCompressedBytes || !acceptsGzip(r.http.Header["Accept-Encoding"]) {
		return r.writeBody(http.StatusOK, body)
	}
	encoder := compressorPool.Get().(*compressor)
	defer compressorPool.Put(encoder)
	encoder.output.Reset()
	encoder.writer.Reset(&encoder.output)
	_, _ = encoder.writer.Write(body) // A bytes.Buffer never fails.
	_ = encoder.writer.Close()
	r.header["Content-Encoding"], r.header["Vary"] = []string{"gzip"}, []string{"Accept-Encoding"}
	return r.writeBody(http.StatusOK, encoder.output.Bytes())
}

func acceptsGzip(headerValues []string) bool {
	for _, value := range headerValues {
		for coding := range strings.SplitSeq(value, ",") {
			if name, parameter, _ := strings.Cut(coding, ";"); strings.EqualFold(strings.TrimSpace(name), "gzip") {
				_, text, _ := strings.Cut(parameter, "=")
				quality, err := strconv.ParseFloat(strings.TrimSpace(text), 64)
				return err != nil || quality > 0
			}
		}
	}
	return false
}
