package undelete

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"shardwalk/internal/inventory"
	"shardwalk/internal/s3/s3client"
)

func TestSuspendedVersioningIsRefusedBeforeAnyOtherRequest(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if !request.URL.Query().Has("versioning") {
			t.Errorf("unexpected request %s %s", request.Method, request.URL)
			writer.WriteHeader(http.StatusForbidden)
		}
		fmt.Fprint(writer, "<VersioningConfiguration><Status>Suspended</Status></VersioningConfiguration>")
	}))
	defer server.Close()
	clients, err := s3client.NewClients(s3client.Config{AccessKey: "access", SecretKey: "secret"}, []string{server.URL})
	if err != nil {
		t.Fatal(err)
	}
	source := &inventory.Source{Location: inventory.Location{Bucket: "bucket"}, Endpoints: s3client.NewEndpointGroup(clients), Concurrency: 1}
	defer source.Endpoints.Close()
	if _, err := Run(t.Context(), source, Options{Concurrency: 1}); err == nil || !strings.Contains(err.Error(), "versioning is not enabled") {
		t.Errorf("expected a refusal, actual %v", err)
	}
}
