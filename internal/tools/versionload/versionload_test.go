package versionload

import (
	"context"
	"net/http"
	"testing"
	"time"

	"shardwalk/internal/s3/s3client"
	"shardwalk/internal/tools/history"
)

func TestOnlyASlowCompletionMayLackItsVersionID(t *testing.T) {
	for _, test := range []struct {
		value      history.Value
		duration   time.Duration
		expectedID string
	}{
		{describeUpload(nil), earlyHeaderDelay, ""},
		{describeUpload(nil), earlyHeaderDelay - 1, history.NullVersion},
		{describeContent(nil), earlyHeaderDelay, history.NullVersion},
	} {
		client := Client{Load: &Load{Recorder: new(history.Recorder)}}
		client.Send = func(_ string, execute func(context.Context, *s3client.Client) error) (history.Request, error) {
			return history.Request{Return: test.duration}, execute(t.Context(), nil)
		}
		operation := client.write(history.AddObject, "key", test.value, func(context.Context, *s3client.Client) (http.Header, error) { return http.Header{}, nil })
		if isKnown := len(client.known["key"]) != 0; operation.Version.ID != test.expectedID || isKnown != (test.expectedID != "") {
			t.Errorf("%v after %v: expected id %q, actual %q, isKnown=%v", test.value, test.duration, test.expectedID, operation.Version.ID, isKnown)
		}
	}
}
