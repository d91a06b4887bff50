package verify

import (
	"bytes"
	"crypto/md5"
	"encoding/hex"
	"encoding/xml"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"shardwalk/internal/s3/s3client/s3test"
)

// defect is a deliberate bug of fakeStore.
type defect string

const (
	noDefect              defect = "none"
	losesWrites           defect = "loses acknowledged writes"
	corruptsBodies        defect = "corrupts bodies"
	deletesFullBuckets    defect = "deletes buckets that are not empty"
	skipsKeys             defect = "skips a key between pages"
	repeatsKeys           defect = "repeats a key between pages"
	listsDeletedKeys      defect = "lists deleted keys"
	listsStaleETags       defect = "lists the first ETag of a key"
	listsEmptyPrefixes    defect = "lists common prefixes without a live key"
	refusesValidTokens    defect = "refuses valid tokens"
	acceptsInvalidTokens  defect = "restarts on an invalid token"
	ignoresIfMatch        defect = "ignores If-Match"
	ignoresIfNoneMatch    defect = "ignores If-None-Match"
	appliesRejectedWrites defect = "applies a write that gets 412"
	rejectsEveryIfMatch   defect = "answers every If-Match with 412"
)

type fakeObject struct {
	body            []byte
	etag, firstETag string
	isDeleted       bool
}

// fakeStore is an in-memory S3 server that handles one request at a time.
type fakeStore struct {
	defect defect

	mutex   sync.Mutex
	buckets map[string]map[string]fakeObject
	uploads map[string][][]byte
	// tokens maps each issued token to the last entry of its page.
	tokens map[string]string
}

func newFakeStore(defect defect) *fakeStore {
	return &fakeStore{defect: defect, buckets: map[string]map[string]fakeObject{}, uploads: map[string][][]byte{}, tokens: map[string]string{}}
}

func (s *fakeStore) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	body, err := io.ReadAll(request.Body)
	if err != nil {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	bucketName, key, _ := strings.Cut(request.URL.Path[1:], "/")
	objects := s.buckets[bucketName]
	switch {
	case key == "" && request.Method == http.MethodPut:
		if objects == nil {
			s.buckets[bucketName] = map[string]fakeObject{}
		}
	case objects == nil:
		s3test.WriteError(writer, http.StatusNotFound, "NoSuchBucket")
	case key != "":
		s.serveObject(writer, request, objects, key, body)
	case request.Method == http.MethodGet:
		s.serveListing(writer, request.URL.Query(), objects)
	case request.Method == http.MethodPost:
		var input struct {
			Targets []struct{ Key, ETag string } `xml:"Object"`
		}
		if xml.Unmarshal(body, &input) == nil {
			fmt.Fprint(writer, "<DeleteResult>")
			for _, target := range input.Targets {
				if s.checkCondition(objects[target.Key], target.ETag, "") == http.StatusPreconditionFailed {
					fmt.Fprintf(writer, "<Error><Key>%s</Key><Code>PreconditionFailed</Code></Error>", target.Key)
				} else {
					deleteObject(objects, target.Key)
				}
			}
			fmt.Fprint(writer, "</DeleteResult>")
		}
	case s.defect != deletesFullBuckets && slices.ContainsFunc(slices.Collect(maps.Values(objects)), func(o fakeObject) bool { return !o.isDeleted }):
		s3test.WriteError(writer, http.StatusConflict, "BucketNotEmpty")
	default:
		delete(s.buckets, bucketName)
	}
}

func deleteObject(objects map[string]fakeObject, key string) {
	if object, found := objects[key]; found {
		object.isDeleted = true
		objects[key] = object
	}
}

// checkCondition returns 404 or 412 if current does not meet the condition of a write, and otherwise 200.
func (s *fakeStore) checkCondition(current fakeObject, ifMatch, ifNoneMatch string) int {
	switch exists := current.etag != "" && !current.isDeleted; {
	case ifNoneMatch != "" && exists && s.defect != ignoresIfNoneMatch:
		return http.StatusPreconditionFailed
	case ifMatch == "" || s.defect == ignoresIfMatch:
	case !exists:
		return http.StatusNotFound
	case strings.Trim(ifMatch, `"`) != current.etag || s.defect == rejectsEveryIfMatch:
		return http.StatusPreconditionFailed
	}
	return http.StatusOK
}

func (s *fakeStore) serveObject(writer http.ResponseWriter, request *http.Request, objects map[string]fakeObject, key string, body []byte) {
	query := request.URL.Query()
	uploadID := query.Get("uploadId")
	object, found := objects[key]
	switch status := s.checkCondition(object, request.Header.Get("If-Match"), request.Header.Get("If-None-Match")); {
	case status == http.StatusNotFound && request.Method != http.MethodDelete:
		s3test.WriteError(writer, status, "NoSuchKey")
		return
	case status == http.StatusPreconditionFailed:
		if s3test.WriteError(writer, status, "PreconditionFailed"); s.defect != appliesRejectedWrites {
			return
		}
		writer = httptest.NewRecorder()
	}
	putObject := func(body []byte, etag string) {
		if !found || object.isDeleted {
			object.firstETag = etag
		}
		if s.defect != losesWrites || !strings.Contains(key, "-fresh-") {
			objects[key] = fakeObject{body: body, etag: etag, firstETag: object.firstETag}
		}
		writer.Header().Set("Etag", etag)
		fmt.Fprintf(writer, "<Result><ETag>%s</ETag></Result>", etag)
	}
	switch source, _ := url.PathUnescape(request.Header.Get("X-Amz-Copy-Source")); {
	case query.Has("uploads"):
		uploadID = strconv.Itoa(len(s.uploads))
		s.uploads[uploadID] = nil
		fmt.Fprintf(writer, "<Result><UploadId>%s</UploadId></Result>", uploadID)
	case query.Has("partNumber"):
		s.uploads[uploadID] = append(s.uploads[uploadID], body)
	case uploadID != "" && request.Method == http.MethodDelete:
	case uploadID != "":
		parts, digests := s.uploads[uploadID], md5.New()
		for _, part := range parts {
			digest := md5.Sum(part)
			digests.Write(digest[:])
		}
		putObject(slices.Concat(parts...), fmt.Sprintf("%x-%d", digests.Sum(nil), len(parts)))
	case source != "":
		if original, exists := objects[strings.SplitN(source, "/", 3)[2]]; exists && !original.isDeleted {
			putObject(original.body, original.etag)
		} else {
			s3test.WriteError(writer, http.StatusNotFound, "NoSuchKey")
		}
	case request.Method == http.MethodPut:
		putObject(body, fmt.Sprintf("%x", md5.Sum(body)))
	case request.Method == http.MethodDelete:
		deleteObject(objects, key)
	case !found || object.isDeleted:
		s3test.WriteError(writer, http.StatusNotFound, "NoSuchKey")
	default:
		if s.defect == corruptsBodies {
			object.body = bytes.Clone(object.body)
			object.body[len(object.body)-1] ^= 1
		}
		writer.Header().Set("Etag", object.etag)
		http.ServeContent(writer, request, "", time.Time{}, bytes.NewReader(object.body))
	}
}

type fakeEntry struct {
	Key, ETag string
	Size      int
}

type fakePage struct {
	XMLName               xml.Name `xml:"ListBucketResult"`
	IsTruncated           bool
	NextContinuationToken string `xml:",omitempty"`
	Contents              []fakeEntry
	CommonPrefixes        []struct{ Prefix string }
}

func (s *fakeStore) serveListing(writer http.ResponseWriter, query url.Values, objects map[string]fakeObject) {
	prefix, delimiter, position := query.Get("prefix"), query.Get("delimiter"), query.Get("marker")+query.Get("start-after")
	hasToken := query.Has("continuation-token")
	if hasToken {
		var isValid bool
		position, isValid = s.tokens[query.Get("continuation-token")]
		if s.defect == refusesValidTokens || !isValid && s.defect != acceptsInvalidTokens {
			s3test.WriteError(writer, http.StatusBadRequest, "InvalidArgument")
			return
		}
	}
	remaining, err := strconv.Atoi(query.Get("max-keys"))
	if err != nil {
		remaining = 1000
	}
	var page fakePage
	skipsNext, repeatsNext := hasToken && s.defect == skipsKeys, hasToken && s.defect == repeatsKeys
	for _, key := range slices.Sorted(maps.Keys(objects)) {
		object, name := objects[key], key
		if !strings.HasPrefix(key, prefix) {
			continue
		}
		head, _, isPrefix := strings.Cut(key[len(prefix):], delimiter)
		if isPrefix = isPrefix && delimiter != ""; isPrefix {
			name = prefix + head + delimiter
		}
		if object.isDeleted && (isPrefix && s.defect != listsEmptyPrefixes || !isPrefix && s.defect != listsDeletedKeys) ||
			name < position || name == position && !repeatsNext {
			continue
		}
		if page.IsTruncated = remaining == 0; page.IsTruncated {
			digest := md5.Sum([]byte(position))
			page.NextContinuationToken = hex.EncodeToString(digest[:])
			s.tokens[page.NextContinuationToken] = position
			break
		}
		if s.defect == listsStaleETags {
			object.etag = object.firstETag
		}
		switch {
		case skipsNext:
			remaining++
		case isPrefix:
			page.CommonPrefixes = append(page.CommonPrefixes, struct{ Prefix string }{name})
		default:
			page.Contents = append(page.Contents, fakeEntry{key, object.etag, len(object.body)})
		}
		position, remaining, skipsNext, repeatsNext = name, remaining-1, false, false
	}
	_ = xml.NewEncoder(writer).Encode(page) // The client reports a cut-off page.
}
