package s3test

import (
	"crypto/md5"
	"encoding/base64"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"
)

func computeETag(body []byte, partSizes []int) string {
	if partSizes == nil {
		return fmt.Sprintf(`"%x"`, md5.Sum(body))
	}
	composite := md5.New()
	for _, size := range partSizes {
		digest := md5.Sum(body[:size])
		composite.Write(digest[:])
		body = body[size:]
	}
	return fmt.Sprintf(`"%x-%d"`, composite.Sum(nil), len(partSizes))
}

func (o *Object) formatTime() string {
	if o.Modified.IsZero() {
		return LastModified
	}
	return o.Modified.Format(time.RFC3339)
}

func selectStoredHeaders(request *http.Request) http.Header {
	header := request.Header.Clone()
	maps.DeleteFunc(header, func(name string, _ []string) bool {
		return name != "Content-Type" && name != "Cache-Control" && !strings.HasPrefix(name, "X-Amz-Meta-")
	})
	return header
}

// findObject answers the request unless the object exists and has the ETag, if there is one, in conditionHeader.
func (s *Store) findObject(writer http.ResponseWriter, request *http.Request, bucket, key, conditionHeader string) (object Object, isFound bool) {
	if objects, _ := s.getSnapshot(bucket); objects != nil {
		object, isFound = objects.Get(Object{Key: key})
	}
	if !isFound {
		WriteError(writer, http.StatusNotFound, "NoSuchKey")
	} else if etag := request.Header.Get(conditionHeader); etag != "" && etag != object.ETag {
		WriteError(writer, http.StatusPreconditionFailed, "PreconditionFailed")
		return object, false
	}
	return object, isFound
}

func parseRange(text string, size int) (start, end int) {
	if _, err := fmt.Sscanf(text, "bytes=%d-%d", &start, &end); err != nil {
		return 0, size
	}
	return min(start, size), min(end+1, size)
}

// readContent returns the body and the headers that a PUT or a copy writes. It answers a request that fails.
func (s *Store) readContent(writer http.ResponseWriter, request *http.Request) (content Object, isValid bool) {
	if path, _ := url.PathUnescape(request.Header.Get("X-Amz-Copy-Source")); path != "" {
		bucket, key, _ := strings.Cut(path[1:], "/")
		source, isFound := s.findObject(writer, request, bucket, key, "X-Amz-Copy-Source-If-Match")
		start, end := parseRange(request.Header.Get("X-Amz-Copy-Source-Range"), source.Size)
		if request.Header.Get("X-Amz-Metadata-Directive") == "REPLACE" {
			source.Header = selectStoredHeaders(request)
		}
		return Object{Body: source.Body[start:end], Header: source.Header}, isFound
	}
	body, err := io.ReadAll(request.Body)
	if err != nil {
		WriteError(writer, http.StatusBadRequest, "IncompleteBody")
		return content, false
	}
	if expected := request.Header.Get("Content-Md5"); expected != "" {
		if digest := md5.Sum(body); expected != base64.StdEncoding.EncodeToString(digest[:]) {
			WriteError(writer, http.StatusBadRequest, "BadDigest")
			return content, false
		}
	}
	return Object{Body: body, Header: selectStoredHeaders(request)}, true
}

func writeETag(writer http.ResponseWriter, request *http.Request, etag string) {
	if writer.Header().Set("ETag", etag); request.Header.Get("X-Amz-Copy-Source") != "" || request.Method == http.MethodPost {
		fmt.Fprintf(writer, "<Result><ETag>%s</ETag></Result>", etag)
	}
}

func (s *Store) serveObject(writer http.ResponseWriter, request *http.Request, bucket, key string) {
	switch request.Method {
	case http.MethodPut:
		if objects, _ := s.getSnapshot(bucket); request.Header.Get("If-None-Match") == "*" && objects.Has(Object{Key: key}) {
			WriteError(writer, http.StatusPreconditionFailed, "PreconditionFailed")
		} else if object, isValid := s.readContent(writer, request); isValid {
			object.Key = key
			writeETag(writer, request, s.PutObject(bucket, object).ETag)
		}
	case http.MethodDelete:
		s.Delete(bucket, key)
		writer.WriteHeader(http.StatusNoContent)
	default:
		if object, isFound := s.findObject(writer, request, bucket, key, "If-Match"); isFound {
			_, hooks := s.getSnapshot(bucket)
			serveRead(writer, request, object, hooks)
		}
	}
}

func serveRead(writer http.ResponseWriter, request *http.Request, object Object, hooks Hooks) {
	start, end := parseRange(request.Header.Get("Range"), object.Size)
	if number, _ := strconv.Atoi(request.URL.Query().Get("partNumber")); number > 0 && number <= len(object.PartSizes) && !hooks.IgnoresPartNumber {
		start, end = 0, 0
		for _, size := range object.PartSizes[:number] {
			start, end = end, end+size
		}
	}
	header := writer.Header()
	maps.Copy(header, object.Header)
	header.Set("ETag", object.ETag)
	header.Set("Content-Length", strconv.Itoa(end-start))
	if !object.Modified.IsZero() {
		header.Set("Last-Modified", object.Modified.Format(http.TimeFormat))
	}
	if request.Header.Get("Range") != "" {
		header.Set("Content-Range", fmt.Sprintf("bytes %d-%d/%d", start, end-1, object.Size))
		writer.WriteHeader(http.StatusPartialContent)
	}
	if request.Method != http.MethodHead {
		_, _ = writer.Write(object.Body[start:end])
	}
}
