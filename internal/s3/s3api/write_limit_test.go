package s3api

import (
	"crypto/md5"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"shardwalk/internal/store/object"
)

func TestWriteLimitAppliesToSmallUploadsOnceTheirBodyHasArrived(t *testing.T) {
	const clientCount, bodyTime, serviceTime, limit = 40, 90 * time.Millisecond, 10 * time.Millisecond, 2
	const fullRate = clientCount * time.Second / (bodyTime + serviceTime)
	for size, limitedRate := range map[int64]time.Duration{100: limit * time.Second / serviceTime, object.MaxInlineSize + 1: fullRate} {
		synctest.Test(t, func(t *testing.T) {
			node := &modelNode{T: t}
			node.handler = newTestHandler(512, func(r *request) error {
				body := newChecksummedBody(nil, size, nil)
				node.handler.limitWrite(r, &body)
				time.Sleep(bodyTime)
				if _, err := body.Finish([md5.Size]byte{}); err != nil {
					return err
				}
				time.Sleep(serviceTime)
				node.servedCount.Add(1)
				return r.writeBody(http.StatusOK, nil)
			})
			node.startFlood(clientCount, http.MethodPut, "/bucket/key")
			requireRate := func(limit int, expected int64) {
				node.handler.SetWriteLimit(limit)
				time.Sleep(time.Second + time.Millisecond)
				node.servedCount.Store(0)
				if time.Sleep(time.Second); node.servedCount.Load() != expected {
					t.Errorf("size=%d, limit=%d: expected %d uploads a second, actual %d", size, limit, expected, node.servedCount.Load())
				}
			}
			requireRate(limit, int64(limitedRate))
			requireRate(clientCount, int64(fullRate))
		})
	}
}
