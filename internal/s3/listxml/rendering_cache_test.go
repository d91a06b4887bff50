package listxml

import (
	"bytes"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"shardwalk/internal/block"
	"shardwalk/internal/system/sendmemory"
)

// buildBlocks returns blocks whose XML has up to 3 MB, and differs between any two.
func buildBlocks(count int) (blocks []*block.Block) {
	for index := range count {
		blocks = append(blocks, buildNumberedBlock(1+index*2617%9000, strings.Repeat("k", 60+index)))
	}
	return blocks
}

func enableSendMemory(t *testing.T) {
	t.Helper()
	sendmemory.SetLimit(8 * sendmemory.BufferBytes)
	t.Cleanup(func() { sendmemory.SetLimit(0) })
}

// checkCachedPage compares a page from cache with one that renders its objects, and reports whether it has shared XML.
func checkCachedPage(t *testing.T, cache *RenderingCache, format Format, source *block.Block, firstIndex, maxCount int) (isShared bool) {
	t.Helper()
	expected, actual := NewPage(format), NewPage(format)
	defer expected.Release()
	defer actual.Release()
	actual.UseCache(cache)
	for _, page := range []*Page{actual, expected} {
		page.AddObjects(source, firstIndex, min(maxCount, source.Count()-firstIndex))
	}
	pieces := actual.FinishPieces("Root")
	if !bytes.Equal(expected.Finish("Root"), bytes.Join(pieces, nil)) {
		t.Errorf("format %+v: the page from index %d differs", format, firstIndex)
	}
	return len(pieces) > 1
}

func TestCacheRendersOnlyForPassesThatAreClose(t *testing.T) {
	enableSendMemory(t)
	blocks := buildBlocks(24)
	for _, test := range []struct {
		name                 string
		passCount, gapBlocks int
		expectsSharing       bool
	}{{"one pass", 1, 0, false}, {"passes in step", 3, 0, true}, {"passes a block apart", 3, 1, true}, {"passes beyond the capacity", 2, 12, false}} {
		synctest.Test(t, func(t *testing.T) {
			cache, isLastPageShared, sharedCount := NewRenderingCache(16<<20), false, 0
			for step := range blocks {
				for passIndex := range test.passCount {
					source := blocks[(step+passIndex*test.gapBlocks)%len(blocks)]
					for firstIndex := 0; firstIndex < source.Count(); firstIndex += fullPageCount {
						if isLastPageShared = checkCachedPage(t, cache, Format{}, source, firstIndex, fullPageCount); isLastPageShared {
							sharedCount++
						}
					}
				}
			}
			if isLastPageShared != test.expectsSharing || !test.expectsSharing && sharedCount > 0 {
				t.Errorf("%s: isLastPageShared=%t, sharedCount=%d", test.name, isLastPageShared, sharedCount)
			}
			time.Sleep(3 * renderingLifetime)
			if synctest.Wait(); cache.size != 0 || len(cache.entries) != 0 {
				t.Errorf("%s: an unused cache has %d entries of %d bytes", test.name, len(cache.entries), cache.size)
			}
		})
	}
}

func TestPagesKeepTheirXMLWhileOthersEvict(t *testing.T) {
	enableSendMemory(t)
	synctest.Test(t, func(t *testing.T) {
		const capacity = 12 << 20
		blocks, cache := buildBlocks(6), NewRenderingCache(capacity)
		cache.repeatShare = 1
		held := NewPage(Format{})
		held.UseCache(cache)
		held.AddObjects(blocks[3], 0, fullPageCount)
		pieces := held.FinishPieces("Root")
		expected := bytes.Join(pieces, nil)
		var passes sync.WaitGroup
		for seed := range uint64(4) {
			passes.Go(func() {
				random := rand.New(rand.NewPCG(seed, 0))
				for range 100 {
					source := blocks[random.IntN(len(blocks))]
					checkCachedPage(t, cache, Format{HasOwner: random.IntN(4) == 0}, source, random.IntN(2)*random.IntN(source.Count()), 1+random.IntN(fullPageCount))
					cache.mutex.Lock()
					if cache.repeatShare = 1; cache.size > capacity {
						t.Errorf("size=%d exceeds capacity=%d", cache.size, capacity)
					}
					cache.mutex.Unlock()
				}
			})
		}
		passes.Wait()
		if time.Sleep(3 * renderingLifetime); len(pieces) == 1 || !bytes.Equal(expected, bytes.Join(pieces, nil)) {
			t.Errorf("the %d pieces of a page in progress are not shared, or have changed", len(pieces))
		}
		held.Release()
		time.Sleep(3 * renderingLifetime)
		if synctest.Wait(); cache.size != 0 {
			t.Errorf("an unused cache has %d bytes", cache.size)
		}
	})
}
