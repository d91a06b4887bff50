package s3test

import (
	"crypto/rand"
	"fmt"
	"html"
	"maps"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"
)

type upload struct {
	key       string
	header    http.Header
	initiated time.Time
	parts     map[int][]byte
	// completedETag answers a repeated completion.
	completedETag string
}

// CountUploads returns the number of multipart uploads that are neither completed nor aborted.
func (s *Store) CountUploads() (count int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, open := range s.uploads {
		if open.completedETag == "" {
			count++
		}
	}
	return count
}

// serveUpload lists the uploads of all buckets, and completes an upload with all its parts.
func (s *Store) serveUpload(writer http.ResponseWriter, request *http.Request, bucket, key string) {
	var content Object
	if request.Method == http.MethodPut {
		var isValid bool
		if content, isValid = s.readContent(writer, request); !isValid {
			return
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	query := request.URL.Query()
	switch found := s.uploads[query.Get("uploadId")]; {
	case query.Has("uploads") && request.Method == http.MethodPost:
		id := rand.Text()
		s.uploads[id] = &upload{key: key, header: selectStoredHeaders(request), initiated: time.Now(), parts: map[int][]byte{}}
		fmt.Fprintf(writer, "<Result><UploadId>%s</UploadId></Result>", id)
	case query.Has("uploads"):
		s.listUploadsLocked(writer)
	case found == nil || found.completedETag != "" && request.Method != http.MethodPost:
		WriteError(writer, http.StatusNotFound, "NoSuchUpload")
	case request.Method == http.MethodPut:
		number, _ := strconv.Atoi(query.Get("partNumber"))
		found.parts[number] = content.Body
		writeETag(writer, request, computeETag(content.Body, nil))
	case request.Method == http.MethodDelete:
		delete(s.uploads, query.Get("uploadId"))
	case request.Method == http.MethodGet:
		fmt.Fprintf(writer, "<Result>%s</Result>", strings.Repeat("<Part/>", len(found.parts)))
	default:
		if found.completedETag == "" {
			found.completedETag = s.putLocked(bucket, found.joinParts()).ETag
		}
		writeETag(writer, request, found.completedETag)
	}
}

func (s *Store) listUploadsLocked(writer http.ResponseWriter) {
	fmt.Fprint(writer, "<Result>")
	for id, open := range s.uploads {
		if open.completedETag == "" {
			fmt.Fprintf(writer, "<Upload><Key>%s</Key><UploadId>%s</UploadId><Initiated>%s</Initiated></Upload>", html.EscapeString(open.key), id, open.initiated.Format(time.RFC3339))
		}
	}
	fmt.Fprint(writer, "</Result>")
}

func (u *upload) joinParts() Object {
	object := Object{Key: u.key, Header: u.header}
	for _, number := range slices.Sorted(maps.Keys(u.parts)) {
		object.Body, object.PartSizes = append(object.Body, u.parts[number]...), append(object.PartSizes, len(u.parts[number]))
	}
	return object
}
