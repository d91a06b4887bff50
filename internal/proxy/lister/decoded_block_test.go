package lister

import (
	"testing"
	"testing/synctest"
	"time"

	"shardwalk/internal/block"
)

func TestDecodedBlockThatNoPassNeedsExpires(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cache := new(decodedBlockCache)
		cache.capacity.Store(1 << 20)
		abandoned, recent, referenced := new(content), new(content), new(content)
		cache.acquire(referenced)
		for _, source := range []*content{abandoned, recent} {
			acquired := cache.acquire(source)
			acquired.block = new(block.Block)
			cache.release(acquired, false)
			time.Sleep(passTimeout * 3 / 4)
		}
		cache.acquire(new(content))
		if kept := cache.decodedBlocks; kept[abandoned] != nil || kept[recent] == nil || kept[referenced] == nil {
			t.Errorf("expected only the abandoned block to expire, actual abandoned=%p, recent=%p, referenced=%p", kept[abandoned], kept[recent], kept[referenced])
		}
	})
}
