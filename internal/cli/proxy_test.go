package cli

import (
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"shardwalk/internal/proxy"
)

func TestProxyPrintsNoMisplacedSecret(t *testing.T) {
	const secret = "misplaced/secret"
	node := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { writer.WriteHeader(http.StatusForbidden) }))
	defer node.Close()
	for _, test := range []struct{ accessKeyID, endpoint string }{
		{secret, node.URL}, {"id", "http://id:" + secret + "@127.0.0.1:1"}, {"id", "http://id:misplaced@127.0.0.1:8900"}, {"id", "http://127.0.0.1:1?Signature=" + secret},
	} {
		t.Setenv("HOME", t.TempDir())
		t.Setenv("AWS_ACCESS_KEY_ID", test.accessKeyID)
		t.Setenv("AWS_SECRET_ACCESS_KEY", "other")
		connection := s3ConnectionFlags{endpoints: []string{test.endpoint}}
		options, err := loadProxyOptions(t.Context(), &connection, nil)
		if err == nil {
			err = checkNoLoop(&net.TCPAddr{Port: 8900}, options.Endpoints)
		}
		var started *proxy.Proxy
		if err == nil {
			started, err = proxy.New(options)
		}
		if err == nil {
			err = started.CheckCluster(t.Context())
			started.Close()
		}
		if err == nil || strings.Contains(err.Error(), "misplaced") {
			t.Errorf("%+v: expected an error without the secret, actual %v", test, err)
		}
	}
}
