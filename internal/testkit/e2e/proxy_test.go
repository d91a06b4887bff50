package e2e

import (
	"fmt"
	"net"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"

	"shardwalk/internal/proxy"
	"shardwalk/internal/s3/sigv4"
	"shardwalk/internal/testkit/devtest"
	"shardwalk/internal/tools/devcluster"
	"shardwalk/internal/tools/ports"
)

// withClusterInfo returns a fixture for the same bucket at other endpoints.
func (f *s3Fixture) withClusterInfo(clusterInfo *devcluster.Info) *s3Fixture {
	other := *f
	other.clusterInfo = clusterInfo
	other.client = other.newClient(0, clusterInfo.AccessKey, clusterInfo.SecretKey)
	return &other
}

// waitForResponse repeats a GET until isExpected accepts its response.
func (f *s3Fixture) waitForResponse(target string, isExpected func(rawResponse) bool) rawResponse {
	f.Helper()
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(5 * time.Millisecond) {
		response := f.sendRequest(f.newRequest(http.MethodGet, target, ""))
		if isExpected(response) {
			return response
		}
		if time.Now().After(deadline) {
			f.Fatalf("GET %s: unexpected response %+v", target, response)
		}
	}
}

func isFromBlocks(response rawResponse) bool {
	return response.header.Get(proxy.RouteHeader) == proxy.RouteBlocks
}

func TestProxyPagesEqualThoseOfANode(t *testing.T) {
	t.Parallel()
	clusterInfo := devtest.StartCluster(t, devcluster.Options{TLS: new(true)}).Info
	direct := newS3Fixture(t, clusterInfo)
	proxied := direct.withClusterInfo(devtest.StartProxy(t, clusterInfo).Info)
	for index := range 40 {
		proxied.putObject(fmt.Sprintf("d%d/a <é> %03d%s", index%3, index, strings.Repeat("x", 200)), generateContent(index))
	}
	tokenPattern := regexp.MustCompile(`<NextContinuationToken>(.*?)<`)
	firstPage := direct.sendRequest(direct.newRequest(http.MethodGet, "?list-type=2&max-keys=1", ""))
	withToken := "?list-type=2&continuation-token=" + url.QueryEscape(tokenPattern.FindStringSubmatch(firstPage.body)[1])
	for _, target := range []string{
		"", "?marker=d1&max-keys=5&encoding-type=url", "?delimiter=/&max-keys=2", "?list-type=2&start-after=d1&fetch-owner=true",
		// The first of these passes stays in the block, so the second uses shared XML.
		withToken + "&max-keys=2", withToken + "&max-keys=30", withToken,
	} {
		expected, actual := direct.sendRequest(direct.newRequest(http.MethodGet, target, "")), proxied.waitForResponse(target, isFromBlocks)
		direct.expectEqual(target, tokenPattern.ReplaceAllString(expected.body, ""), tokenPattern.ReplaceAllString(actual.body, ""))
	}
	const versions = "?versions&prefix=d2/&max-keys=3"
	direct.expectEqual(versions, direct.sendRequest(direct.newRequest(http.MethodGet, versions, "")).body, proxied.sendRequest(proxied.newRequest(http.MethodGet, versions, "")).body)
	presigned, err := http.NewRequest(http.MethodGet, proxied.clusterInfo.Nodes[0].Endpoint+"/"+*direct.bucket+withToken+"&X-Amz-Expires=600", nil)
	direct.expectSuccess(err)
	for age, expectedStatus := range map[time.Duration]int{0: http.StatusOK, 11 * time.Minute: http.StatusForbidden} {
		signedURL, _, err := v4.NewSigner().PresignHTTP(t.Context(), aws.Credentials{AccessKeyID: clusterInfo.AccessKey, SecretAccessKey: clusterInfo.SecretKey},
			presigned, sigv4.UnsignedPayload, "s3", clusterInfo.Region, time.Now().Add(-age))
		direct.expectSuccess(err)
		if response := proxied.sendUnsignedRequest(http.MethodGet, signedURL, ""); response.statusCode != expectedStatus || isFromBlocks(response) != (age == 0) {
			t.Errorf("listing presigned %v ago: unexpected response %+v", age, response)
		}
	}
	forced := proxied.sendRequest(proxied.newRequest(http.MethodGet, withToken, "", "X-Shardwalk-List-Mode", "walk"))
	direct.expectEqual("route of a forced walk", proxy.RouteForwarded, forced.header.Get(proxy.RouteHeader))
}

func TestProxyFailsOverAndReportsAvailability(t *testing.T) {
	t.Parallel()
	cluster := devtest.StartCluster(t, devcluster.Options{})
	f := newS3Fixture(t, devtest.StartProxy(t, cluster.Info).Info)
	endpoint := f.clusterInfo.Nodes[0].Endpoint
	waitForAvailability := func(expected int) {
		for deadline := time.Now().Add(time.Minute); f.sendUnsignedRequest(http.MethodGet, endpoint+"/-/available", "").statusCode != expected; {
			if time.Sleep(10 * time.Millisecond); time.Now().After(deadline) {
				t.Fatalf("/-/available does not answer %d", expected)
			}
		}
	}
	cluster.StopNode(0, syscall.SIGKILL)
	waitForAvailability(http.StatusOK)
	for index := range 20 {
		content := generateContent(index << 14)
		f.putObject(fmt.Sprint(index), content)
		f.expectContent(fmt.Sprint(index), content)
		f.expectEqual("listed objects", index+1, len(f.listObjects("")))
	}
	if metrics := f.sendUnsignedRequest(http.MethodGet, endpoint+proxy.MetricsPath, "").body; !strings.Contains(metrics, "shardwalk_proxy_failed_requests_total 0") {
		t.Errorf("unexpected metrics:\n%s", metrics)
	}
	cluster.StopNode(1, syscall.SIGKILL)
	waitForAvailability(http.StatusServiceUnavailable)
	cluster.StopNode(2, syscall.SIGKILL)
	cluster.StopNode(3, syscall.SIGKILL)
	if response := f.sendRequest(f.newRequest(http.MethodPut, "/key", "body")); response.statusCode != http.StatusServiceUnavailable || !strings.Contains(response.body, "no answer from a node") {
		t.Errorf("without any node: unexpected response %+v", response)
	}
}

func TestPausedProxyDoesNotForwardAbandonedWrites(t *testing.T) {
	t.Parallel()
	clusterInfo := devtest.StartCluster(t, devcluster.Options{}).Info
	direct, paused := newS3Fixture(t, clusterInfo), devtest.StartProxy(t, clusterInfo)
	proxied := direct.withClusterInfo(paused.Info)
	paused.Pause(t)
	const keyCount = 16
	for index := range keyCount {
		request := proxied.newRequest(http.MethodDelete, fmt.Sprint("/", index), "")
		if index%2 == 0 {
			request = proxied.newRequest(http.MethodPut, fmt.Sprint("/", index), strings.Repeat("abandoned", 1+200*index))
		}
		connection, err := net.Dial("tcp", request.Host)
		direct.expectSuccess(err)
		direct.expectSuccess(request.Write(connection))
		direct.expectSuccess(connection.Close())
		direct.putObject(fmt.Sprint(index), []byte("later"))
	}
	direct.expectSuccess(paused.Process.Signal(syscall.SIGCONT))
	metricsURL, finished := paused.Info.Nodes[0].Endpoint+proxy.MetricsPath, fmt.Sprintf(`{reason="other_request"} %d`, keyCount)
	for deadline := time.Now().Add(time.Minute); !strings.Contains(direct.sendUnsignedRequest(http.MethodGet, metricsURL, "").body, finished); {
		if time.Sleep(10 * time.Millisecond); time.Now().After(deadline) {
			t.Fatalf("the proxy has not finished %d requests", keyCount)
		}
	}
	for index := range keyCount {
		proxied.expectContent(fmt.Sprint(index), []byte("later"))
	}
}

func TestProxyExplainsWhyItCannotStart(t *testing.T) {
	t.Parallel()
	clusterInfo := devtest.StartCluster(t, devcluster.Options{}).Info
	reservation, err := ports.Reserve(2)
	if err != nil {
		t.Fatal(err)
	}
	defer reservation.Close()
	address, endpoint := fmt.Sprint("127.0.0.1:", reservation.FirstPort), clusterInfo.Nodes[0].Endpoint
	credentialsPath := filepath.Join(t.TempDir(), "credentials")
	if err := os.WriteFile(credentialsPath, []byte("[second]\naws_access_key_id=SECOND\naws_secret_access_key=secret\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	for _, test := range []struct{ arguments, variable, expected string }{
		{"", "", "no endpoint"},
		{"--endpoints store01", "", "must have the form http://host:port"},
		{fmt.Sprint("--endpoints http://127.0.0.1:", reservation.FirstPort+1), "", "can be reached"},
		{"", "AWS_ENDPOINT_URL=http://" + address, "the proxy's own address"},
		{"--endpoints " + endpoint, "AWS_SECRET_ACCESS_KEY=wrong", "SignatureDoesNotMatch"},
		{"--endpoints " + endpoint, "AWS_ACCESS_KEY_ID=", "no credentials"},
		{"--extra-profiles second --endpoints " + endpoint, "AWS_SHARED_CREDENTIALS_FILE=" + credentialsPath, "with the access key SECOND"},
		{"--memory 1MiB --endpoints " + endpoint, "", "expected at least 128MiB"},
		{"--listen 8900 --endpoints " + endpoint, "", "must be HOST:PORT"},
		{"--listen " + strings.TrimPrefix(endpoint, "http://") + " --endpoints " + clusterInfo.Nodes[1].Endpoint, "", "address already in use"},
	} {
		command := devtest.NewProxyCommand(t, clusterInfo, strings.Fields("--listen "+address+" "+test.arguments)...)
		command.Env = append(command.Env, strings.Fields(test.variable)...)
		if output, err := command.CombinedOutput(); err == nil || !strings.Contains(string(output), test.expected) {
			t.Errorf("%+v: actual output %q, error %v", test, output, err)
		}
	}
}
