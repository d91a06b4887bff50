package s3api

import (
	"cmp"
	"encoding/xml"
	"errors"
	"fmt"
	"hash/crc32"
	"net/http"
	"slices"
	"strings"

	"shardwalk/internal/s3/sigv4"
	"shardwalk/internal/store/bucket"
)

const (
	maxBucketPageSize = 10000
	// reportedRegion is the region that an empty LocationConstraint stands for.
	reportedRegion = "us-east-1"
)

// createBucket accepts any location constraint, as authentication accepts any region.
func (h *Handler) createBucket(r *request) error {
	content, err := h.readDocument(r, checksumClaim{}, 0)
	if err != nil {
		return err
	}
	if len(content) > 0 {
		var configuration struct {
			XMLName xml.Name   `xml:"CreateBucketConfiguration"`
			Tags    []struct{} `xml:"Tags>Tag"`
		}
		if err := parseDocument(content, &configuration); err != nil {
			return err
		}
		if len(configuration.Tags) > 0 {
			return newNotImplemented("Bucket tagging")
		}
	}
	if err := h.ensureBucket(r); err != nil {
		return err
	}
	r.header.Set("Location", "/"+r.bucket)
	r.writeStatus(http.StatusOK)
	return nil
}

// ensureBucket succeeds for an existing bucket even if the request could not create it, because rclone
// creates the bucket before each upload.
func (h *Handler) ensureBucket(r *request) error {
	refusal := cmp.Or(r.checkPermission(writePermission), validateNewBucketName(r.bucket, h.options.Hosts))
	if refusal == nil {
		return h.options.Buckets.Create(r.ctx, r.bucket)
	}
	_, err := h.options.Buckets.Get(r.ctx, r.bucket)
	if errors.Is(err, bucket.ErrNotFound) {
		return refusal
	}
	return err
}

func (h *Handler) headBucket(r *request) error {
	if _, err := h.options.Buckets.Get(r.ctx, r.bucket); err != nil {
		return err
	}
	r.header.Set("X-Amz-Bucket-Region", reportedRegion)
	r.writeStatus(http.StatusOK)
	return nil
}

func (h *Handler) deleteBucket(r *request) error {
	var refusal error
	if !r.identity.Permissions.Allows(r.bucket, "", sigv4.ManageVersions) {
		refusal = newError(http.StatusForbidden, "AccessDenied",
			"The bucket %q has versioning or lifecycle rules, which its deletion would end. That needs a key with --manage-versions.", r.bucket)
	}
	if err := h.options.Buckets.DeleteUnlessProtected(r.ctx, r.bucket, refusal); err != nil {
		return err
	}
	r.writeStatus(http.StatusNoContent)
	return nil
}

type bucketList struct {
	XMLName           xml.Name `xml:"http://s3.amazonaws.com/doc/2006-03-01/ ListAllMyBucketsResult"`
	Owner             owner
	Buckets           struct{ Bucket []bucketEntry }
	ContinuationToken string `xml:",omitempty"`
	Prefix            string `xml:",omitempty"`
}

type bucketEntry struct {
	Name, CreationDate string
	// BucketRegion is set only if the request has one of the operation's parameters, as in S3.
	BucketRegion string `xml:",omitempty"`
}

// listBuckets lists the buckets that the access key may read.
func (h *Handler) listBuckets(r *request) error {
	pageSize, err := r.parseCount("max-buckets", maxBucketPageSize)
	if err != nil || pageSize < 1 || pageSize > maxBucketPageSize {
		return newArgumentError("max-buckets", r.query.Get("max-buckets"), "max-buckets must be from 1 to %d.", maxBucketPageSize)
	}
	query := bucket.Query{Prefix: r.query.Get("prefix")}
	if r.query.Has("continuation-token") {
		if query.After, err = decodeBucketToken(r.query.Get("continuation-token")); err != nil {
			return err
		}
	}
	isPaged := r.query.Has("max-buckets") || r.query.Has("continuation-token")
	if isPaged && r.identity.Permissions.Admin {
		query.Limit = pageSize + 1
	}
	page, err := h.options.Buckets.List(r.ctx, query)
	if err != nil {
		return err
	}
	region := cmp.Or(r.query.Get("bucket-region"), reportedRegion)
	buckets := slices.DeleteFunc(page.Buckets, func(listed bucket.Bucket) bool {
		return region != reportedRegion || !r.identity.Permissions.AllowsAnyPrefix(listed.Name, sigv4.ReadOnly)
	})
	if !slices.ContainsFunc(r.operation.parameters, r.query.Has) {
		region = ""
	}
	result := bucketList{Owner: getOwner(), Prefix: query.Prefix}
	if isPaged && len(buckets) > pageSize {
		buckets = buckets[:pageSize]
		result.ContinuationToken = encodeBucketToken(buckets[pageSize-1].Name)
	}
	for _, listed := range buckets {
		result.Buckets.Bucket = append(result.Buckets.Bucket, bucketEntry{listed.Name, formatXMLTime(listed.Created), region})
	}
	return r.writeXML(result)
}

// encodeBucketToken returns "<format version><CRC-32 of lastName>_<lastName>".
func encodeBucketToken(lastName string) string {
	return fmt.Sprintf("1%08x_%s", crc32.ChecksumIEEE([]byte(lastName)), lastName)
}

func decodeBucketToken(token string) (lastName string, err error) {
	if _, lastName, _ = strings.Cut(token, "_"); encodeBucketToken(lastName) != token {
		return "", newArgumentError("continuation-token", token, "The continuation token is corrupted.")
	}
	return lastName, nil
}
