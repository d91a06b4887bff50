package bench

import (
	"context"
	"encoding/xml"
	"fmt"
	"net/http"
	"net/url"
	"slices"

	"shardwalk/internal/s3/s3client"
)

const (
	listedPartCount      = 1000
	uploadDirectoryCount = 10
	maxListedUploadCount = 20_000
)

// multipartListing has the checked elements of a ListPartsResult or a ListMultipartUploadsResult.
type multipartListing struct {
	Parts          []s3client.Part `xml:"Part"`
	CommonPrefixes []string        `xml:"CommonPrefixes>Prefix"`
}

// runMultipartListings leaves its uploads to the expiry, which removes those of a deleted bucket.
func runMultipartListings(ctx context.Context, run *scenarioRun) error {
	return run.useTemporaryBucket(ctx, 1, func(run *scenarioRun) error {
		if err := run.measureListParts(ctx); err != nil {
			return err
		}
		return run.measureListUploads(ctx)
	})
}

// sendSetupRequests sends count requests without measuring them.
func (r *scenarioRun) sendSetupRequests(ctx context.Context, count int, send func(ctx context.Context, client *s3client.Client, index int) error) error {
	return runConcurrently(ctx, r.Concurrency, count, func(ctx context.Context, index int) error {
		return r.target.Retry(ctx, index, func(ctx context.Context, client *s3client.Client) error { return send(ctx, client, index) })
	})
}

func (r *scenarioRun) measureListParts(ctx context.Context) error {
	upload, err := r.target.Clients[0].CreateMultipartUpload(ctx, r.target.Bucket, "0/parts")
	if err != nil {
		return err
	}
	expected := multipartListing{Parts: make([]s3client.Part, listedPartCount)}
	err = r.sendSetupRequests(ctx, listedPartCount, func(ctx context.Context, client *s3client.Client, index int) error {
		part, err := client.UploadPart(ctx, upload, index+1, fmt.Append(nil, index))
		expected.Parts[index] = s3client.Part{PartNumber: part.PartNumber, ETag: `"` + part.ETag + `"`}
		return err
	})
	if err != nil {
		return err
	}
	return r.repeatMultipartListing(ctx, "ListParts", s3client.Request{Key: upload.Key, Query: url.Values{"uploadId": {upload.ID}}}, expected)
}

func (r *scenarioRun) measureListUploads(ctx context.Context) error {
	var expected multipartListing
	for index := range uploadDirectoryCount {
		expected.CommonPrefixes = append(expected.CommonPrefixes, fmt.Sprintf("%d/", index))
	}
	uploadCount := min(max(r.ObjectCount, uploadDirectoryCount), maxListedUploadCount)
	err := r.sendSetupRequests(ctx, uploadCount, func(ctx context.Context, client *s3client.Client, index int) error {
		_, err := client.CreateMultipartUpload(ctx, r.target.Bucket, fmt.Sprint(expected.CommonPrefixes[index%uploadDirectoryCount], index))
		return err
	})
	if err != nil {
		return err
	}
	return r.repeatMultipartListing(ctx, "ListMultipartUploads", s3client.Request{Query: url.Values{"uploads": {""}, "delimiter": {"/"}}}, expected)
}

func (r *scenarioRun) repeatMultipartListing(ctx context.Context, name string, request s3client.Request, expected multipartListing) error {
	request.Method, request.Bucket = http.MethodGet, r.target.Bucket
	_, err := r.runLoop(ctx, closedLoop{name: name, concurrency: 1, send: func(ctx context.Context, client *s3client.Client, _ int) (int, error) {
		var actual multipartListing
		document, err := client.Fetch(ctx, request)
		if err == nil {
			err = xml.Unmarshal(document, &actual)
		}
		if err == nil && (!slices.Equal(actual.Parts, expected.Parts) || !slices.Equal(actual.CommonPrefixes, expected.CommonPrefixes)) {
			err = newViolation(WrongContent, "%s returned %d parts and the prefixes %q, which differ from the %d parts and the prefixes %q that were written",
				name, len(actual.Parts), actual.CommonPrefixes, len(expected.Parts), expected.CommonPrefixes)
		}
		return len(document), err
	}})
	return err
}
