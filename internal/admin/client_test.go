package admin

import (
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"shardwalk/internal/s3/s3client"
	"shardwalk/internal/s3/usage"
)

// partitionedTransport answers 503 at once, and 200 after a second for the host "member".
type partitionedTransport struct{}

func (partitionedTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.URL.Host != "member" {
		return &http.Response{StatusCode: http.StatusServiceUnavailable, Body: http.NoBody}, nil
	}
	time.Sleep(time.Second)
	return &http.Response{StatusCode: http.StatusOK, Body: http.NoBody}, nil
}

func TestConnectPrefersANodeThatReachesEverySet(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, endpoints := range [][]string{{"http://isolated"}, {"http://isolated", "http://member"}} {
			candidates, err := s3client.NewClients(s3client.Config{Transport: partitionedTransport{}}, endpoints)
			if err != nil {
				t.Fatal(err)
			}
			if client, err := Connect(t.Context(), candidates); err != nil || client.S3 != candidates[len(candidates)-1] {
				t.Errorf("expected the last of %q (%v)", endpoints, err)
			}
		}
	})
}

func TestBusiestKeyComesFirstAlthoughItUsesManyBuckets(t *testing.T) {
	newAccount := func(key, bucket string, requestCount uint64) AccountUsage {
		return AccountUsage{Account: usage.Account{AccessKeyID: key, Bucket: bucket}, LastSecond: usage.Counts{Requests: requestCount}}
	}
	accounts := []AccountUsage{newAccount("single", "a", 3), newAccount("spread", "a", 2), newAccount("spread", "b", 2)}
	if rows := (&Usage{Accounts: accounts, KeyTotals: sumUsageByKey(accounts)}).ListRows(); len(rows) != 4 || rows[0] != newAccount("spread", AllBuckets, 4) {
		t.Errorf("expected the total of the key \"spread\" and three accounts, actual %+v", rows)
	}
}
