//go:build clients && linux

package e2e

import (
	"bufio"
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"shardwalk/internal/config"
	"shardwalk/internal/testkit/devtest"
	"shardwalk/internal/tools/devcluster"
	"shardwalk/internal/tools/ports"
)

// nginxMainFile stands for the system's nginx.conf, with all paths relative to the test's directory. Debian's has "gzip on".
const nginxMainFile = `daemon off; master_process off; pid nginx.pid; events {}
http { gzip on; access_log off; client_body_temp_path a; proxy_temp_path b; fastcgi_temp_path c; uwsgi_temp_path d; scgi_temp_path e; include nginx.conf; }`

var loadBalancerCommands = map[string]string{"haproxy.cfg": "haproxy -db -n 200 -f haproxy.cfg", "nginx.conf": "nginx -e stderr -p . -c main.conf"}

// TestClientsBehindExampleLoadBalancers runs the files in packaging/examples, with only addresses and paths replaced.
func TestClientsBehindExampleLoadBalancers(t *testing.T) {
	for exampleName, command := range loadBalancerCommands {
		t.Run(exampleName, func(t *testing.T) {
			cluster := devtest.StartCluster(t, devcluster.Options{TLS: new(true), SetSize: 4, DisksPerNode: 4})
			direct := newS3Fixture(t, cluster.Info)
			// Each node loses a drive, each of another set.
			for index, node := range cluster.Info.Nodes {
				direct.expectSuccess(os.Rename(node.Disks[index].Path, node.Disks[index].Path+".failed"))
				direct.waitForStatusCode(node.Endpoint+"/-/ready", http.StatusServiceUnavailable)
			}
			clusterInfo := replaceEndpoint(cluster.Info, startLoadBalancer(direct, cluster, exampleName, strings.Fields(command)))
			for _, scenario := range []func(*s3Fixture){testSizes, testMetadata, testMultipart, expectLargeResponseHeaders, expectRequestAfterRefusedPut, expectUncompressedHTML} {
				scenario(newS3Fixture(t, clusterInfo))
			}
			expectETagSpelling(newS3Fixture(t, clusterInfo))
			s := newClientSession(newS3Fixture(t, clusterInfo), clientPrograms[0])
			s.writeFile("tree/a b+c%.bin", generateContent(9<<20))
			s.runTreeWorkflow("tree", func() {})

			virtual, key := s.withVirtualHosts("localhost"), "a//b/../c d+é"
			virtual.bucket = direct.bucket
			virtual.putObject(key, []byte("content"))
			for index, node := range cluster.Info.Nodes {
				direct.expectSuccess(os.Rename(node.Disks[index].Path+".failed", node.Disks[index].Path))
			}
			direct.expectSuccess(cluster.WaitUntilReady(t.Context()))
			cluster.StopNode(2, syscall.SIGKILL)
			// Once fail_timeout has passed, nginx's mark can expire between a preflight and its write.
			const failTimeout = time.Second
			for start := time.Now(); time.Since(start) < failTimeout; {
				if response := s.sendRequest(s.newRequest(http.MethodPut, "/key", "content", "Connection", "close")); time.Since(start) < failTimeout {
					s.expectEqual("status of a PUT while a node is down", http.StatusOK, response.statusCode)
				}
			}
			for range 12 {
				virtual.httpClient.CloseIdleConnections()
				virtual.expectContent(key, []byte("content"))
			}
		})
	}
}

// Each node is replaced with a server that dies after it has received a write.
func TestClientWritesAreNotRepeatedByExampleLoadBalancers(t *testing.T) {
	cluster := devtest.StartCluster(t, devcluster.Options{TLS: new(true)})
	direct := newS3Fixture(t, cluster.Info)
	keyPair := issueKeyPair(direct, cluster)
	certificate, err := tls.X509KeyPair(keyPair, keyPair)
	direct.expectSuccess(err)
	var writeCount atomic.Int64
	for index := range cluster.Info.Nodes {
		server := httptest.NewUnstartedServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
			if request.URL.Path != "/-/available" {
				writeCount.Add(1)
				panic(http.ErrAbortHandler)
			}
		}))
		server.TLS = &tls.Config{Certificates: []tls.Certificate{certificate}}
		server.StartTLS()
		defer server.Close()
		cluster.Info.Nodes[index].Endpoint = server.URL
	}
	for exampleName, command := range loadBalancerCommands {
		f := direct.withClusterInfo(replaceEndpoint(cluster.Info, startLoadBalancer(direct, cluster, exampleName, strings.Fields(command))))
		for _, method := range []string{http.MethodDelete, http.MethodPut, http.MethodPost} {
			// HAProxy may close the connection instead of answering.
			if response, err := f.httpClient.Do(f.newRequest(method, "/key", "", "Connection", "close")); err == nil {
				f.expectSuccess(response.Body.Close())
				f.expectEqual(exampleName+": status of "+method, http.StatusBadGateway, response.StatusCode)
			}
			f.expectEqual(exampleName+": deliveries of "+method, int64(1), writeCount.Swap(0))
		}
	}
}

// expectRequestAfterRefusedPut reuses the connection unless the response forbids it, as boto3 does.
func expectRequestAfterRefusedPut(f *s3Fixture) {
	next := f.newRequest(http.MethodGet, "", "")
	connection := f.openConnection(next.URL.Host)
	defer connection.Close()
	f.expectSuccess(connection.SetDeadline(time.Now().Add(time.Minute)))
	_, err := fmt.Fprintf(connection, "PUT /%s/key HTTP/1.1\r\nHost: %s\r\nExpect: 100-continue\r\nContent-Length: 10\r\n\r\n", *f.bucket, next.URL.Host)
	f.expectSuccess(err)
	response, err := http.ReadResponse(bufio.NewReader(connection), nil)
	f.expectSuccess(err)
	if f.expectSuccess(response.Body.Close()); response.StatusCode != http.StatusContinue && !response.Close {
		f.expectEqual("status after a refused PUT", http.StatusOK, f.exchangeOnConnection(connection, next))
	}
}

func expectLargeResponseHeaders(f *s3Fixture) {
	header := []string{"Content-Disposition", strings.Repeat("x", 3000)}
	for index := range 200 {
		header = append(header, fmt.Sprint("X-Amz-Meta-K", index), "v")
	}
	f.expectEqual("status of the PUT", http.StatusOK, f.sendRequest(f.newRequest(http.MethodPut, "/key", "content", header...)).statusCode)
	f.expectEqual("body of the GET", "content", f.sendRequest(f.newRequest(http.MethodGet, "/key?response-cache-control="+strings.Repeat("x", 8000), "")).body)
}

func expectUncompressedHTML(f *s3Fixture) {
	content := strings.Repeat("<p>content</p>", 100)
	stored := f.sendRequest(f.newRequest(http.MethodPut, "/page", content, "Content-Type", "text/html"))
	actual := f.sendRequest(f.newRequest(http.MethodGet, "/page", "", "Accept-Encoding", "gzip"))
	f.expectEqual("ETag of the GET", stored.header.Get("ETag"), actual.header.Get("ETag"))
	f.expectEqual("body of the GET", content, actual.body)
}

// expectETagSpelling reads the raw response, because samtools matches the name of that header exactly.
func expectETagSpelling(f *s3Fixture) {
	request := f.newRequest(http.MethodPut, "/key", "content", "Connection", "close")
	connection, err := tls.Dial("tcp", request.URL.Host, f.httpClient.Transport.(*http.Transport).TLSClientConfig)
	f.expectSuccess(err)
	defer connection.Close()
	f.expectSuccess(request.Write(connection))
	if response, err := io.ReadAll(connection); !bytes.Contains(response, []byte(`ETag: "`)) {
		f.Errorf("expected the header ETag, actual %q, error %v", response, err)
	}
}

func (f *s3Fixture) waitForStatusCode(url string, expected int) {
	f.Helper()
	for deadline := time.Now().Add(2 * time.Minute); ; time.Sleep(50 * time.Millisecond) {
		response, err := f.httpClient.Get(url)
		if err == nil {
			if f.expectSuccess(response.Body.Close()); response.StatusCode == expected {
				return
			}
		}
		if time.Now().After(deadline) {
			f.Fatalf("%s: expected status %d, actual %+v, error %v", url, expected, response, err)
		}
	}
}

func startLoadBalancer(f *s3Fixture, cluster *devcluster.Cluster, exampleName string, arguments []string) (endpoint string) {
	reservation, err := ports.Reserve(1)
	f.expectSuccess(err)
	f.Cleanup(func() { f.expectSuccess(reservation.Close()) })
	directory, address := f.TempDir(), fmt.Sprint("127.0.0.1:", reservation.FirstPort)
	example, err := os.ReadFile(filepath.Join("../../../packaging/examples", exampleName))
	f.expectSuccess(err)
	// One pass replaces everything, because a node's port can itself begin with 443.
	replacements := []string{"*:443", address, ":443", address, "s3.example.com", "localhost",
		"/etc/ssl/private", directory, "/etc/shardwalk/ca.crt", cluster.Info.CACertificate}
	for index, node := range cluster.Info.Nodes {
		replacements = append(replacements, fmt.Sprintf("store%02d:9000", index+1), strings.TrimPrefix(node.Endpoint, "https://"))
	}
	text := strings.NewReplacer(replacements...).Replace(string(example))
	for name, content := range map[string][]byte{exampleName: []byte(text), "main.conf": []byte(nginxMainFile), "s3.pem": issueKeyPair(f, cluster)} {
		f.expectSuccess(os.WriteFile(filepath.Join(directory, name), content, 0o600))
	}
	var output bytes.Buffer
	command := exec.CommandContext(f.Context(), arguments[0], arguments[1:]...)
	command.Dir, command.Stdout, command.Stderr = directory, &output, &output
	f.expectSuccess(command.Start())
	f.Cleanup(func() {
		if err := command.Wait(); f.Failed() {
			f.Logf("%s: %v\n%s", arguments[0], err, &output)
		}
	})
	f.waitForStatusCode("https://"+address+"/-/available", http.StatusOK)
	return "https://" + address
}

// issueKeyPair returns a PEM certificate and key for the loopback address and the fixture's bucket.
func issueKeyPair(f *s3Fixture, cluster *devcluster.Cluster) []byte {
	secrets, err := config.LoadSecrets(filepath.Join(filepath.Dir(cluster.ClusterFilePath), config.SecretsFileName))
	f.expectSuccess(err)
	issuer, err := secrets.DeriveAuthority()
	f.expectSuccess(err)
	certificate, err := issuer.IssueCertificate(time.Now(), "127.0.0.1", "localhost", *f.bucket+".localhost")
	f.expectSuccess(err)
	key, err := x509.MarshalPKCS8PrivateKey(certificate.PrivateKey)
	f.expectSuccess(err)
	return append(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate.Leaf.Raw}), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key})...)
}
