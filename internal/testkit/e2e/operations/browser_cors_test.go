//go:build browser

package operations

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"shardwalk/internal/testkit/devtest"
)

// fetchScript sets window.outcome to what a page can see of a response.
const fetchScript = `window.outcome = ""; fetch(%q, {cache: "no-store", ...%s}).then(
	async (response) => { window.outcome = [response.status, response.headers.get("Content-Range"), response.headers.get("Cache-Control"), await response.text()].join("|") },
	() => { window.outcome = "blocked" }); true`

func TestBrowserUsesPresignedURLsFromAnotherOrigin(t *testing.T) {
	ctx := t.Context()
	cluster, _ := startSmallCluster(t)
	viewer := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(writer, "<html>viewer") }))
	defer viewer.Close()
	tab := openPage(t, viewer.URL)
	expectOutcome := func(description, url, options, expected string) {
		t.Helper()
		evaluateScript[bool](tab, t, fmt.Sprintf(fetchScript, url, options))
		waitForCondition(tab, t, `window.outcome !== ""`)
		if actual := evaluateScript[string](tab, t, "window.outcome"); !strings.HasPrefix(actual, expected) {
			t.Errorf("%s, options %s: expected %q, actual %.200q", description, options, expected, actual)
		}
	}
	client := s3.New(s3.Options{
		BaseEndpoint: &cluster.Info.Nodes[0].Endpoint, UsePathStyle: true, Region: cluster.Info.Region,
		Credentials: credentials.NewStaticCredentialsProvider(cluster.Info.AccessKey, cluster.Info.SecretKey, ""),
	})
	bucket, key := new(testBucket), new("reads.bam")
	_, err := client.PutObject(ctx, &s3.PutObjectInput{Bucket: bucket, Key: key, Body: bytes.NewReader(bytes.Repeat([]byte("0123456789"), 100_000))})
	requireNoError(t, err)

	// Chromium resolves every name under localhost to the loopback address.
	presigners := map[string]*s3.PresignClient{}
	for route, endpoint := range map[string]string{"node": cluster.Info.Nodes[1].Endpoint, "proxy": devtest.StartProxy(t, cluster.Info).Info.Nodes[0].Endpoint} {
		for style, usesPath := range map[string]bool{" by path": true, " by host": false} {
			presigners[route+style] = s3.NewPresignClient(s3.New(client.Options(), func(options *s3.Options) {
				options.BaseEndpoint, options.UsePathStyle = new(strings.Replace(endpoint, "127.0.0.1", "localhost", 1)), usesPath
			}))
		}
	}
	presignGet := func(presigner *s3.PresignClient, key *string) string {
		signed, err := presigner.PresignGetObject(ctx, &s3.GetObjectInput{Bucket: bucket, Key: key})
		requireNoError(t, err)
		return signed.URL
	}
	// Only a suffix range needs a preflight.
	const simpleRange, suffixRange = `{headers: {Range: "bytes=500002-500004"}}`, `{headers: {Range: "bytes=-2"}}`
	expectBlocked := func() {
		for route, presigner := range presigners {
			expectOutcome(route, presignGet(presigner, key), simpleRange, "blocked")
			expectOutcome(route, presignGet(presigner, key), suffixRange, "blocked")
		}
	}
	expectBlocked()
	_, err = client.PutBucketCors(ctx, &s3.PutBucketCorsInput{Bucket: bucket, CORSConfiguration: &types.CORSConfiguration{CORSRules: []types.CORSRule{{
		AllowedOrigins: []string{viewer.URL}, AllowedMethods: []string{"GET", "PUT"}, AllowedHeaders: []string{"Range"}, ExposeHeaders: []string{"Content-Range"},
	}}}})
	requireNoError(t, err)
	for route, presigner := range presigners {
		url := presignGet(presigner, key)
		expectOutcome(route, url, simpleRange, "206|bytes 500002-500004/1000000||234")
		expectOutcome(route, url, suffixRange, "206|bytes 999998-999999/1000000||89")
		expectOutcome(route, url, `{headers: {Range: "bytes=1000000-"}}`, "416|bytes */1000000||<?xml")
		expectOutcome(route, url+"&altered=1", suffixRange, "403|||<?xml")
		expectOutcome(route, url, `{headers: {"If-Match": "*"}}`, "blocked")

		upload, err := presigner.PresignPutObject(ctx, &s3.PutObjectInput{Bucket: bucket, Key: &route})
		requireNoError(t, err)
		expectOutcome(route, upload.URL, `{method: "PUT", body: "uploaded"}`, "200|")
		// The browser has sent that Cache-Control itself, next to Pragma.
		expectOutcome(route, presignGet(presigner, &route), "{}", "200||no-cache|uploaded")
		head, err := presigner.PresignHeadBucket(ctx, &s3.HeadBucketInput{Bucket: bucket})
		requireNoError(t, err)
		expectOutcome(route, head.URL, `{method: "HEAD"}`, "blocked")
	}
	_, err = client.DeleteBucketCors(ctx, &s3.DeleteBucketCorsInput{Bucket: bucket})
	requireNoError(t, err)
	expectBlocked()
}
