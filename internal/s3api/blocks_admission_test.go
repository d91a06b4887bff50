package s3api

import (
	"net/http"
	"testing"
	"testing/synctest"
	"time"
)

func TestWatchDoesNotQueueBehindTheBlocksOfItsKey(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := &modelNode{T: t}
		node.handler = newTestHandler(16, func(r *request) error {
			if !r.isWatch() {
				time.Sleep(700 * time.Millisecond)
			}
			return r.writeBody(http.StatusOK, nil)
		})
		node.startFlood(64, http.MethodGet, "/bucket?shardwalk-blocks=1&operation=block")
		time.Sleep(time.Second)
		if slowest := node.measureSlowest(3, "writer", http.MethodGet, "/bucket?shardwalk-blocks=1&operation=watch"); slowest != 0 {
			t.Errorf("the watch waited for %v", slowest)
		}
	})
}
