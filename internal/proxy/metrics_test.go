package proxy

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
)

// stalledWriter blocks until its channel is closed.
type stalledWriter struct {
	*httptest.ResponseRecorder
	done <-chan struct{}
}

func (w stalledWriter) Write(data []byte) (int, error) {
	<-w.done
	return len(data), nil
}

func TestStalledScrapesDoNotBlockTheMetrics(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, err := New(Options{Endpoints: []string{"http://node.invalid"}, Keys: []Key{{ID: "id", Secret: "secret"}}})
		if err != nil {
			t.Fatal(err)
		}
		defer p.Close()
		for range 20 {
			go p.ServeHTTP(stalledWriter{httptest.NewRecorder(), t.Context().Done()}, httptest.NewRequest(http.MethodGet, MetricsPath, nil))
		}
		synctest.Wait()
		response := httptest.NewRecorder()
		if p.ServeHTTP(response, httptest.NewRequest(http.MethodGet, MetricsPath, nil)); response.Code != http.StatusOK {
			t.Errorf("expected status 200, actual %d", response.Code)
		}
	})
}
