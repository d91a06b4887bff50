package e2e

import (
	"fmt"
	"net/http"
	"reflect"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"shardwalk/internal/proxy"
	"shardwalk/internal/store/accesskey"
	"shardwalk/internal/testkit/devtest"
	"shardwalk/internal/tools/devcluster"
)

const (
	viewerOrigin = "https://viewer.example.test"
	allowOrigin  = "Access-Control-Allow-Origin"
)

var testCORSRules = []types.CORSRule{
	{
		ID: new("viewer <1>"), AllowedOrigins: []string{"https://*.example.test"}, AllowedMethods: []string{"GET", "HEAD", "POST"},
		AllowedHeaders: []string{"Range", "x-amz-*"}, ExposeHeaders: []string{"Content-Range", "ETag"}, MaxAgeSeconds: new(int32(600)),
	},
	{AllowedOrigins: []string{"*"}, AllowedMethods: []string{"DELETE"}},
}

func (f *s3Fixture) putCORSRules() {
	f.Helper()
	_, err := f.client.PutBucketCors(f.Context(), &s3.PutBucketCorsInput{Bucket: f.bucket, CORSConfiguration: &types.CORSConfiguration{CORSRules: testCORSRules}})
	f.expectSuccess(err)
}

func (f *s3Fixture) sendPreflight(url, origin, method, headerNames string) rawResponse {
	f.Helper()
	request, err := http.NewRequestWithContext(f.Context(), http.MethodOptions, url, nil)
	f.expectSuccess(err)
	request.Header = http.Header{"Origin": {origin}, "Access-Control-Request-Method": {method}, "Access-Control-Request-Headers": {headerNames}}
	return f.sendRequest(request)
}

// describeCORS returns the status and the values of the headers Access-Control-*.
func describeCORS(response rawResponse) string {
	fields := []string{fmt.Sprint(response.statusCode)}
	for _, name := range []string{"Allow-Origin", "Allow-Credentials", "Allow-Methods", "Allow-Headers", "Expose-Headers", "Max-Age"} {
		if values := response.header["Access-Control-"+name]; values != nil {
			fields = append(fields, strings.Join(values, "&"))
		}
	}
	return strings.Join(fields, "|")
}

func testCORSRequests(f *s3Fixture) {
	const allowed, exposed = "|" + viewerOrigin + "|true|GET, HEAD, POST", "|Content-Range, ETag|600"
	f.putCORSRules()
	etag, url := f.putObject("key", []byte("content")), f.clusterInfo.Nodes[0].Endpoint+"/"+*f.bucket+"/key?X-Amz-Signature=unchecked&uploads"
	for _, test := range []struct{ origin, method, headerNames, expected string }{
		{viewerOrigin, "GET", "RANGE,x-amz-date", "200" + allowed + "|range, x-amz-date" + exposed},
		{viewerOrigin, "HEAD", "", "200" + allowed + exposed},
		{"null", "DELETE", "", "200|*|DELETE"},
		{viewerOrigin, "DELETE", "range", "403"},
		{viewerOrigin, "GET", "range, if-match", "403"},
		{viewerOrigin, "PUT", "", "403"},
		{viewerOrigin + ".other.test", "GET", "", "403"},
		{"http://viewer.example.test", "GET", "", "403"},
		{viewerOrigin, "", "", "400"},
		{"", "GET", "", "400"},
		{viewerOrigin, "GET", strings.Repeat("range,", 101), "400"},
	} {
		f.expectEqual(fmt.Sprintf("preflight %.100v", test), test.expected, describeCORS(f.sendPreflight(url, test.origin, test.method, test.headerNames)))
	}
	virtualURL := "http://" + *f.bucket + "." + testDomain + "/-/ready"
	f.expectEqual("virtual host", "200"+allowed+exposed, describeCORS(f.withVirtualHosts(testDomain).sendPreflight(virtualURL, viewerOrigin, "GET", "")))

	for _, test := range []struct {
		request, expected string
		header            []string
	}{
		{"GET /key", "206" + allowed + exposed, []string{"Range", "bytes=1-2"}},
		{"GET /key", "304" + allowed + exposed, []string{"If-None-Match", etag}},
		{"GET /key", "416" + allowed + exposed, []string{"Range", "bytes=7-"}},
		{"HEAD /absent", "404" + allowed + exposed, nil},
		{"POST ", "501" + allowed + exposed, nil},
		{"GET /key", "200", []string{"Origin", "https://other.test"}},
		{"PUT /key", "200", nil},
	} {
		method, target, _ := strings.Cut(test.request, " ")
		response := f.sendRequest(f.newRequest(method, target, "", append([]string{"Origin", viewerOrigin}, test.header...)...))
		f.expectEqual(fmt.Sprint(test.request, test.header), []any{test.expected, true}, []any{describeCORS(response), strings.HasPrefix(response.header.Get("Vary"), "Origin,")})
	}
	unsigned := f.newRequest(http.MethodGet, "/key", "", "Origin", viewerOrigin)
	unsigned.Header.Del("Authorization")
	f.expectEqual("unsigned request", "403"+allowed+exposed, describeCORS(f.sendRequest(unsigned)))
	plain := f.sendRequest(f.newRequest(http.MethodGet, "/key", ""))
	f.expectEqual("request without an origin", "200", describeCORS(plain)+plain.header.Get("Vary"))
}

func testCORSConfiguration(f *s3Fixture) {
	ctx := f.Context()
	expectPreflights := func(step string, expectedStatus int) {
		for _, node := range f.clusterInfo.Nodes {
			f.expectEqual(step, expectedStatus, f.sendPreflight(node.Endpoint+"/"+*f.bucket, viewerOrigin, "GET", "").statusCode)
		}
	}
	expectPreflights("by default", http.StatusForbidden)
	f.expectErrorElements("refusal", f.sendPreflight(f.clusterInfo.Nodes[0].Endpoint+"/absent/key", viewerOrigin, "GET", ""), 403, "Code=AccessForbidden Method=GET ResourceType=OBJECT")
	f.putCORSRules()
	expectPreflights("after PutBucketCors", http.StatusOK)

	const origin, method = "<AllowedOrigin>*</AllowedOrigin>", "<AllowedMethod>GET</AllowedMethod>"
	for rule, expectedCode := range map[string]string{
		origin: "MalformedXML", method: "MalformedXML", origin + method + "<AllowedHeaders>*</AllowedHeaders>": "MalformedXML",
		origin + method + "<MaxAgeSeconds>-1</MaxAgeSeconds>":                        "MalformedXML",
		strings.Repeat(origin+method+"</CORSRule><CORSRule>", 100) + origin + method: "MalformedXML",
		origin + "<AllowedMethod>OPTIONS</AllowedMethod>":                            "InvalidRequest",
		method + "<AllowedOrigin>*.*</AllowedOrigin>":                                "InvalidRequest",
		origin + method + "<ExposeHeader>*</ExposeHeader>":                           "InvalidRequest",
		origin + method + "<ExposeHeader>a&#10;b: c</ExposeHeader>":                  "InvalidRequest",
		method + strings.Repeat(origin, 2100):                                        "MaxMessageLengthExceeded",
	} {
		response := f.sendRequest(f.newRequest(http.MethodPut, "?cors", "<CORSConfiguration><CORSRule>"+rule+"</CORSRule></CORSConfiguration>"))
		f.expectErrorElements(rule, response, http.StatusBadRequest, "Code="+expectedCode)
	}
	for _, grant := range []accesskey.Grant{
		{ReadOnlyScopes: []string{*f.bucket}}, {ReadWriteScopes: []string{*f.bucket + "/prefix/"}}, {ReadWriteScopes: []string{*f.bucket}, DeniesDelete: true},
	} {
		limited := f.withNewKey(grant)
		limited.expectStatus(http.StatusOK, http.MethodGet, "?cors")
		limited.expectStatus(http.StatusForbidden, http.MethodPut, "?cors")
		limited.expectStatus(http.StatusForbidden, http.MethodDelete, "?cors")
	}
	stored, err := f.client.GetBucketCors(ctx, &s3.GetBucketCorsInput{Bucket: f.bucket})
	f.expectSuccess(err)
	if !reflect.DeepEqual(stored.CORSRules, testCORSRules) {
		f.Errorf("expected the rules %+v, actual %+v", testCORSRules, stored.CORSRules)
	}

	f.withNewKey(accesskey.Grant{ReadWriteScopes: []string{*f.bucket}}).expectStatus(http.StatusNoContent, http.MethodDelete, "?cors")
	expectPreflights("after DeleteBucketCors", http.StatusForbidden)
	const edited = "\ufeff<?xml version='1.0'?>\r\n<CORSConfiguration><CORSRule><AllowedOrigin>\r\n HTTPS://Viewer.example.test\r\n</AllowedOrigin>" + method + "</CORSRule></CORSConfiguration>\r\n"
	f.expectEqual("a document from an editor", http.StatusOK, f.sendRequest(f.newRequest(http.MethodPut, "?cors", edited)).statusCode)
	expectPreflights("after a document from an editor", http.StatusOK)
	f.expectStatus(http.StatusNoContent, http.MethodDelete, "")
	f.expectStatus(http.StatusNotFound, http.MethodDelete, "?cors")
	f.expectStatus(http.StatusOK, http.MethodPut, "")
	expectPreflights("in a new bucket of the same name", http.StatusForbidden)
	f.expectStatus(http.StatusNotFound, http.MethodGet, "?cors")
}

func TestCORSOnListingsAndOutages(t *testing.T) {
	t.Parallel()
	cluster := devtest.StartCluster(t, devcluster.Options{})
	direct, proxied := newS3Fixture(t, cluster.Info), newS3Fixture(t, devtest.StartProxy(t, cluster.Info).Info)
	direct.bucket = proxied.bucket
	direct.putCORSRules()
	for index := range 10 {
		direct.putObject(fmt.Sprint(index, strings.Repeat("k", 1000)), nil)
	}
	page := direct.sendRequest(direct.newRequest(http.MethodGet, "?list-type=2", "", "Origin", viewerOrigin, "Accept-Encoding", "gzip"))
	direct.expectEqual("compressed page", []any{viewerOrigin, "gzip", 2}, []any{page.header.Get(allowOrigin), page.header.Get("Content-Encoding"), len(page.header["Vary"])})
	for deadline := time.Now().Add(time.Minute); proxied.sendRequest(proxied.newRequest(http.MethodGet, "?list-type=2", "")).header.Get(proxy.RouteHeader) != proxy.RouteBlocks; {
		if time.Now().After(deadline) {
			t.Fatal("no page came from blocks")
		}
	}
	readPage := func(f *s3Fixture) []any {
		response := f.sendRequest(f.newRequest(http.MethodGet, "?list-type=2", "", "Origin", viewerOrigin))
		return []any{response.statusCode, response.header.Get(allowOrigin)}
	}
	proxied.expectEqual("a page that the proxy holds", []any{http.StatusOK, viewerOrigin}, readPage(proxied))

	cluster.StopNode(2, syscall.SIGKILL)
	cluster.StopNode(3, syscall.SIGKILL)
	time.Sleep(time.Second) // The rules must be read again.
	direct.expectEqual("without a quorum", []any{http.StatusServiceUnavailable, viewerOrigin}, readPage(direct))
	cluster.StopNode(0, syscall.SIGKILL)
	cluster.StopNode(1, syscall.SIGKILL)
	proxied.expectEqual("without a node", []any{http.StatusServiceUnavailable, viewerOrigin}, readPage(proxied))
}
