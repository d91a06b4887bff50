package bench

import (
	"context"
	"slices"

	"shardwalk/internal/s3/s3client"
)

const (
	// directoryRequestsInFlight is the number of directories that rclone lists at once by default.
	directoryRequestsInFlight = 8
	// maxDirectoryLookahead bounds the pages that wait to be checked behind a slow request.
	maxDirectoryLookahead = 256
)

// directoryPage is one request of a directory walk.
type directoryPage struct {
	request s3client.ListRequest
	// mayBeEmpty is set for the top level, and for a directory whose earlier pages had entries.
	mayBeEmpty bool
	isStarted  bool
	// isReceived is set once the walk has read page and err from its channel.
	isReceived bool
	page       *s3client.ListPage
	err        error
}

// walkDirectories lists each directory with a delimiter. Requests overlap, but pages are checked
// depth first. The dataset has files only in leaves, so the keys reach the checker in ascending order.
func (l *lister) walkDirectories(ctx context.Context, root s3client.ListRequest) error {
	root.Delimiter = "/"
	pending := []*directoryPage{{request: root, mayBeEmpty: true}} // In key order.
	finished, inFlightCount := make(chan *directoryPage, directoryRequestsInFlight), 0
	defer func() {
		for range inFlightCount {
			<-finished
		}
	}()
	for len(pending) > 0 {
		for index := 0; index < min(len(pending), maxDirectoryLookahead) && inFlightCount < directoryRequestsInFlight; index++ {
			if next := pending[index]; !next.isStarted {
				next.isStarted = true
				inFlightCount++
				go func() {
					next.page, next.err = l.fetchPage(ctx, next.request)
					finished <- next
				}()
			}
		}
		received := <-finished
		received.isReceived = true
		inFlightCount--
		if received.err != nil {
			return received.err
		}
		if !l.checkCommonPrefixes(received.request, received.page) {
			return errPassAborted
		}
		pending = slices.Insert(pending, slices.Index(pending, received)+1, l.listSuccessors(received)...)
		for ; len(pending) > 0 && pending[0].isReceived; pending = pending[1:] {
			if !l.checker.checkPage(pending[0].page.Objects) {
				return errPassAborted
			}
			pending[0].page.Release()
		}
	}
	return nil
}

// listSuccessors returns the requests for the subdirectories of received and for its next page.
func (l *lister) listSuccessors(received *directoryPage) (successors []*directoryPage) {
	page := received.page
	for _, directory := range page.CommonPrefixes {
		request := received.request
		request.Prefix, request.StartAfter, request.ContinuationToken = string(directory), "", ""
		successors = append(successors, &directoryPage{request: request})
	}
	next := &directoryPage{request: received.request, mayBeEmpty: received.mayBeEmpty || len(page.Objects)+len(page.CommonPrefixes) > 0}
	if page.IsTruncated {
		next.request.Advance(page)
		successors = append(successors, next)
	} else if !next.mayBeEmpty {
		l.recorder.recordViolation(newViolation(EmptyPrefix, "common prefix %q has no key under it", received.request.Prefix))
	}
	return successors
}
