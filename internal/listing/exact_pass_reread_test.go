package listing_test

import (
	"fmt"
	"maps"
	"net/http"
	"sync/atomic"
	"testing"

	"shardwalk/internal/inventory"
	"shardwalk/internal/testkit/slowtest"
)

// rereadTransport has the hooks of one read of the prefix at a time.
type rereadTransport struct {
	current atomic.Pointer[hookedTransport]
}

func (r *rereadTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	return r.current.Load().RoundTrip(request)
}

// newSourceThatLosesWatches calls write behind the first block of each read of the prefix. In the first lossCount
// reads, it then restarts a feed server and its standby.
func (f *proxyFixture) newSourceThatLosesWatches(lossCount int, write func(readIndex int)) (source *inventory.Source, readCount *atomic.Int32) {
	transport, readCount := new(rereadTransport), new(atomic.Int32)
	var installHooks func()
	installHooks = func() {
		transport.current.Store(newHookedTransport(f.frontend, passHooks{afterFirstBlock: func() {
			readIndex := int(readCount.Add(1)) - 1
			if write(readIndex); readIndex < lossCount {
				f.restartFeedNodes(0, 1)
				installHooks()
			}
		}}))
	}
	installHooks()
	return f.newSourceThrough(transport, f.frontend.endpoints[:nodeCount/2]), readCount
}

func TestPassThatLosesItsWatchIsReadAgain(t *testing.T) {
	slowtest.SkipIfShort(t)
	for _, lossCount := range []int{0, 1, 2} {
		t.Run(fmt.Sprint("lossCount=", lossCount), func(t *testing.T) {
			runProxyTest(t, func(t *testing.T, f *proxyFixture) {
				f.put("a-overwritten")
				f.put("a-renamed-0")
				source, readCount := f.newSourceThatLosesWatches(lossCount, func(readIndex int) {
					if readIndex == 0 {
						f.changeBehindThePass()
					}
					f.rename(fmt.Sprint("a-renamed-", readIndex), fmt.Sprint("a-renamed-", readIndex+1))
					f.put(fmt.Sprint("z", readIndex))
				})
				if f.requirePassEnd(source, true); int(readCount.Load()) != lossCount+1 {
					t.Errorf("expected %d reads of the prefix, actual %d", lossCount+1, readCount.Load())
				}
			})
		})
	}
}

func TestRereadReportsOnlyTheSelectedKeysThatChanged(t *testing.T) {
	slowtest.SkipIfShort(t)
	runProxyTest(t, func(t *testing.T, f *proxyFixture) {
		f.put("d0/a-deleted.txt")
		source, _ := f.newSourceThatLosesWatches(1, func(readIndex int) {
			if readIndex == 0 {
				f.rename("d0/a-deleted.txt", "d0/a.txt")
				f.rename("d0/k0000", "d0/a.bam")
				f.put("e")
			}
		})
		source.Prefix, source.Filter.Exclude = "d", []string{"*.txt"}
		_, isUndecided, err := readFinalState(t, source)
		if expected := (map[string]bool{"d0/a.bam": false, "d0/k0000": false}); err != nil || !maps.Equal(isUndecided, expected) {
			t.Errorf("expected the changed keys %v, actual %v (%v)", expected, isUndecided, err)
		}
	})
}
