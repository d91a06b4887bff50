//go:build clients && linux

package e2e

import (
	"fmt"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"shardwalk/internal/store/accesskey"
	"shardwalk/internal/testkit/devtest"
	"shardwalk/internal/tools/devcluster"
)

// replaceEndpoint returns a copy of clusterInfo whose first node has endpoint.
func replaceEndpoint(clusterInfo *devcluster.Info, endpoint string) *devcluster.Info {
	replaced := *clusterInfo
	replaced.Nodes = slices.Clone(clusterInfo.Nodes)
	replaced.Nodes[0].Endpoint = endpoint
	return &replaced
}

// TestClientsWithHostNames gives the clients a host name as their endpoint, with which most put the bucket before it.
func TestClientsWithHostNames(t *testing.T) {
	for scheme, isTLS := range map[string]bool{"http": false, "https": true} {
		t.Run(scheme, func(t *testing.T) {
			clusterInfo := devtest.StartCluster(t, devcluster.Options{TLS: &isTLS}).Info
			clusterInfo = replaceEndpoint(clusterInfo, strings.Replace(clusterInfo.Nodes[0].Endpoint, "127.0.0.1", "localhost", 1))
			for name, run := range map[string]func(*clientSession){
				"aws": runVirtualHostedCLI, "samtools": runSamtools, "duckdb": runDuckDB, "javascript": runJavaScriptSDK, "pyarrow": runPyarrow,
			} {
				t.Run(name, func(t *testing.T) {
					t.Parallel()
					s := newClientSession(newS3Fixture(t, clusterInfo), clientProgram{name: name})
					s.writeFile("hosts", fmt.Appendf(nil, "127.0.0.1 localhost %s.localhost\n", *s.bucket))
					s.environment = append(s.environment, "LD_PRELOAD=libnss_wrapper.so", "NSS_WRAPPER_HOSTS="+filepath.Join(s.directory, "hosts"))
					run(s)
				})
			}
		})
	}
}

// TestClientsWithPrefixKey runs each program with an access key that is limited to a prefix.
func TestClientsWithPrefixKey(t *testing.T) {
	clusterInfo := devtest.StartCluster(t, devcluster.Options{}).Info
	for _, program := range clientPrograms {
		t.Run(program.name, func(t *testing.T) {
			t.Parallel()
			root := newS3Fixture(t, clusterInfo)
			s := newClientSession(root.withNewKey(accesskey.Grant{ReadWriteScopes: []string{*root.bucket + "/p001/"}}), program)
			s.writeFile("source/run/a.txt", []byte("content"))
			s.runStep("upload", program.upload, s.directory+"/source/", s.getRemotePath("p001/"))
			s.writeFile("copy/run/a.txt", nil)
			s.expectSuccess(os.Remove(s.directory + "/copy/run/a.txt"))
			s.runStep("download", program.download, s.getRemotePath("p001/"), s.directory+"/copy/")
			etags, _ := s.describeFiles("copy")
			s.expectEqual("downloaded files", map[string]string{"/run/a.txt": computeETag([]byte("content"))}, etags)
			s.runStep("delete", program.deleteTree, s.getRemotePath("p001/"))
			s.expectEqual("objects after the delete", 0, len(root.listObjects("")))
		})
	}
}

func (s *clientSession) expectKeys(expected ...string) {
	s.Helper()
	var actual []string
	for _, listed := range s.listObjects("") {
		key, err := url.PathUnescape(*listed.Key)
		s.expectSuccess(err)
		actual = append(actual, key)
	}
	s.expectEqual("keys", expected, actual)
}

func runVirtualHostedCLI(s *clientSession) {
	s.writeFile(".aws/config", []byte("[default]\ns3 =\n  addressing_style = virtual\n"))
	content := generateContent(9 << 20)
	s.expectEqual("status", http.StatusOK, s.sendRequest(s.newRequest(http.MethodPut, "/results/large", string(content), "X-Amz-Meta-Unit", "5 µm")).statusCode)
	s.runStep("copy", "aws s3 cp $1 $2", "s3://"+*s.bucket+"/results/large", "s3://"+*s.bucket+"/results/copy")
	s.expectEqual("metadata", map[string]string{"unit": "=?UTF-8?b?NSDCtW0=?="}, s.expectContent("results/copy", content).Metadata)

	const download = "aws s3 sync --delete --exact-timestamps s3://$1 $2"
	s.runStep("download", download, *s.bucket, s.directory+"/copy")
	s.expectEqual("output of the second sync", "", s.runStep("download-again", download, *s.bucket, s.directory+"/copy"))
	s.expectEqual("output of the reverse sync", "", s.runStep("upload", "aws s3 sync --delete $2 s3://$1", *s.bucket, s.directory+"/copy"))
	etags, _ := s.describeFiles("copy")
	s.expectEqual("files", map[string]string{"/results/copy": computeETag(content), "/results/large": computeETag(content)}, etags)

	// A file that changes just after its upload, and keeps its size, is uploaded again.
	s.putObject("small", []byte("old"))
	s.writeFile("copy/small", []byte("new"))
	s.expectSuccess(os.Chtimes(s.directory+"/copy/small", time.Time{}, time.Now().Add(time.Millisecond)))
	s.runStep("upload-changed", "aws s3 sync $2 s3://$1", *s.bucket, s.directory+"/copy")
	s.expectContent("small", []byte("new"))
}

func runSamtools(s *clientSession) {
	scheme, host, _ := strings.Cut(s.clusterInfo.Nodes[0].Endpoint, "://")
	s.environment = append(s.environment, "HTS_S3_HOST="+host)
	const alignment = "read1\t0\tchr1\t7\t60\t4M\t*\t0\t0\tACGT\tIIII\n"
	s.writeFile("reads.sam", []byte("@HD\tVN:1.6\tSO:coordinate\n@SQ\tSN:chr1\tLN:100\n"+alignment))
	remotePath := "s3+" + scheme + "://" + *s.bucket + "/results/reads.bam"
	if scheme == "http" {
		s.runStep("write", "samtools view -b -o $2 $1/reads.sam", s.directory, remotePath)
	} else {
		// samtools 1.16 applies CURL_CA_BUNDLE only to reads.
		s.putObject("results/reads.bam", []byte(s.runStep("convert", "samtools view -b $1/reads.sam", s.directory)))
	}
	s.expectEqual("alignments", alignment, s.runStep("read", "samtools view $1", remotePath))
	s.expectKeys("results/reads.bam")
}

func runDuckDB(s *clientSession) {
	scheme, host, _ := strings.Cut(s.clusterInfo.Nodes[0].Endpoint, "://")
	s.writeFile("script.sql", fmt.Appendf(nil, `SET autoinstall_known_extensions = false; LOAD httpfs; SET ca_cert_file = '%s';
		CREATE SECRET (TYPE s3, KEY_ID '%s', SECRET '%s', ENDPOINT '%s', USE_SSL %t);
		COPY (SELECT range AS id, range %% 2 AS lane FROM range(1000)) TO 's3://%s/results' (FORMAT parquet, PARTITION_BY lane);
		SELECT count(*), sum(id) FROM 's3://%[6]s/results/*/*.parquet';`,
		s.clusterInfo.CACertificate, s.clusterInfo.AccessKey, s.clusterInfo.SecretKey, host, scheme == "https", *s.bucket))
	// The conda-forge build of httpfs has no signature of the DuckDB project.
	s.expectEqual("results", "true\n1000,499500\n", s.runStep("query", "duckdb -unsigned -bail -csv -noheader -f $1", filepath.Join(s.directory, "script.sql")))
	s.expectKeys("results/lane=0/data_0.parquet", "results/lane=1/data_0.parquet")
}

func runJavaScriptSDK(s *clientSession) {
	s.runStep("workflows", "node testdata/javascript_client.js $1", *s.bucket)
	s.expectKeys("results/copy", "results/presigned")
}

func runPyarrow(s *clientSession) {
	s.runStep("workflows", "pyarrow-python testdata/pyarrow_client.py $1", *s.bucket)
	s.expectKeys("results/", "results/lane=0/", "results/lane=0/part-0.parquet")
}
