//go:build clients && linux

package e2e

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"shardwalk/internal/testkit/devtest"
	"shardwalk/internal/tools/devcluster"
)

// withLateFailure returns a fixture whose endpoint, after each call of arm, answers the next request that isSelected
// accepts as a node answers a failure after the status line.
func (f *s3Fixture) withLateFailure() (failing *s3Fixture, arm func(isSelected func(*http.Request) bool) (expectFailure func())) {
	document, err := os.ReadFile("../../s3api/testdata/late_failure.xml")
	f.expectSuccess(err)
	target, err := url.Parse(f.clusterInfo.Nodes[0].Endpoint)
	f.expectSuccess(err)
	var selector atomic.Pointer[func(*http.Request) bool]
	forwarder := httputil.NewSingleHostReverseProxy(target)
	forwarder.Transport = f.httpClient.Transport
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if isSelected := selector.Load(); isSelected == nil || !(*isSelected)(request) || !selector.CompareAndSwap(isSelected, nil) {
			forwarder.ServeHTTP(etagSpellingWriter{writer}, request)
			return
		}
		_, _ = io.Copy(io.Discard, request.Body)
		writer.Header().Set("Content-Type", "application/xml")
		_ = http.NewResponseController(writer).Flush()
		_, _ = writer.Write(bytes.TrimSpace(document))
	}))
	f.Cleanup(server.Close)
	return f.withClusterInfo(replaceEndpoint(f.clusterInfo, server.URL)), func(isSelected func(*http.Request) bool) func() {
		selector.Store(&isSelected)
		return func() {
			if selector.Swap(nil) != nil {
				f.Error("the client sent no request of the selected kind")
			}
		}
	}
}

func isCopy(request *http.Request) bool { return request.Header.Get("X-Amz-Copy-Source") != "" }

func isCompletion(request *http.Request) bool {
	return request.Method == http.MethodPost && request.URL.Query().Has("uploadId")
}

// A client must repeat the request, or fail and keep its source.
func TestClientsNoticeAFailureAfterTheStatusLine(t *testing.T) {
	type step struct {
		template, source string
		isSelected       func(*http.Request) bool
	}
	programs, steps := []clientProgram{{name: "javascript"}, {name: "pyarrow"}}, map[string][]step{
		"javascript": {{"node testdata/javascript_transfer.js copy $1 $2", "small/", isCopy}, {"node testdata/javascript_transfer.js upload $1 $2", "", isCompletion}},
		"pyarrow":    {{"pyarrow-python testdata/pyarrow_transfer.py move $1 $2", "small/", isCopy}, {"pyarrow-python testdata/pyarrow_transfer.py upload $1 $2", "", isCompletion}},
	}
	for _, program := range clientPrograms {
		programs, steps[program.name] = append(programs, program), []step{
			{program.upload, "", isCompletion}, {program.copy, "small/", isCopy}, {program.move, "small/", isCopy}, {program.move, "large/", isCopy},
		}
	}
	clusterInfo, large := devtest.StartCluster(t, devcluster.Options{}).Info, generateContent(*largeFileBytes)
	contents := map[string][]byte{"": large, "large/": large, "small/": []byte("small")}
	for _, program := range programs {
		t.Run(program.name, func(t *testing.T) {
			t.Parallel()
			for _, step := range steps[program.name] {
				f, arm := newS3Fixture(t, clusterInfo).withLateFailure()
				s, content := newClientSession(f, program), contents[step.source]
				source := s.getRemotePath(step.source)
				if step.source == "" {
					source = s.directory + "/local/"
					s.writeFile("local/file", content)
				} else {
					s.putObject(step.source+"file", content)
				}
				expectFailure := arm(step.isSelected)
				output, err := s.newCommand(step.template, source, s.getRemotePath("target/")).CombinedOutput()
				t.Logf("%s from %q: error %v\n%s", step.template, step.source, err, output[max(0, len(output)-500):])
				if expectFailure(); err == nil {
					s.expectContent("target/file", content)
				} else if step.source != "" {
					s.expectContent(step.source+"file", content)
				}
			}
		})
	}
	f, arm := newS3Fixture(t, clusterInfo).withLateFailure()
	arm(isCopy)
	_, err := f.client.CopyObject(t.Context(), &s3.CopyObjectInput{Bucket: f.bucket, Key: new("target"), CopySource: new(*f.bucket + "/source")})
	f.expectCode(err, "ServiceUnavailable")

	s, host := newClientSession(f, clientProgram{}), strings.TrimPrefix(f.clusterInfo.Nodes[0].Endpoint, "http://")
	s.environment = append(s.environment, "HTS_S3_HOST="+host, "HTS_S3_ADDRESS_STYLE=path")
	s.writeFile("reads.sam", []byte("@HD\tVN:1.6\n@SQ\tSN:chr1\tLN:100\n"+strings.Repeat("read1\t0\tchr1\t7\t60\t4M\t*\t0\t0\tACGT\tIIII\n", 200_000)))
	s.writeFile("script.sql", fmt.Appendf(nil, `SET autoinstall_known_extensions = false; LOAD httpfs; SET s3_uploader_max_filesize = '1GB';
		CREATE SECRET (TYPE s3, KEY_ID '%s', SECRET '%s', ENDPOINT '%s', USE_SSL false, URL_STYLE 'path');
		COPY (FROM range(3000000)) TO 's3://%s/duckdb.csv';`, clusterInfo.AccessKey, clusterInfo.SecretKey, host, *s.bucket))
	for key, template := range map[string]string{"samtools.sam": "samtools view -h -o s3+http://$2/samtools.sam $1/reads.sam", "duckdb.csv": "duckdb -unsigned -bail -f $1/script.sql"} {
		t.Run(key, func(t *testing.T) {
			expectFailure := arm(isCompletion)
			output, err := s.newCommand(template, s.directory, *s.bucket).CombinedOutput()
			if expectFailure(); err != nil || len(s.listObjects(key)) != 0 {
				return
			}
			t.Errorf("%s succeeded without an object:\n%s", template, output)
		})
	}
}

// etagSpellingWriter restores the spelling that samtools requires.
type etagSpellingWriter struct{ http.ResponseWriter }

func (w etagSpellingWriter) WriteHeader(statusCode int) {
	if header := w.Header(); header["Etag"] != nil {
		header["ETag"], header["Etag"] = header["Etag"], nil
	}
	w.ResponseWriter.WriteHeader(statusCode)
}
