package listing_test

import (
	"maps"
	"testing"

	"shardwalk/internal/inventory"
	"shardwalk/internal/testkit/slowtest"
)

func TestConsumersApplyTheChangesOfAReread(t *testing.T) {
	slowtest.SkipIfShort(t)
	for _, consumer := range []string{"diff", "manifest", "applied changes"} {
		t.Run(consumer, func(t *testing.T) {
			runProxyTest(t, func(t *testing.T, f *proxyFixture) {
				f.put("a-overwritten")
				older := f.writeManifest(f.newHookedSource(passHooks{}), inventory.Text)
				// The second watch must override the differences for a-created and a-renamed.
				source, readCount := f.newSourceThatLosesWatches(1, func(readIndex int) {
					if readIndex == 0 {
						f.changeBehindThePass()
						f.rename("a-renamed", "a-created")
					} else {
						f.rename("a-created", "a-renamed")
					}
				})
				var newer inventory.Listing = source
				if source.AppliesChanges = consumer == "applied changes"; consumer != "diff" {
					newer = f.writeManifest(source, inventory.CSV)
				}
				requireDiff(t, older, newer, changesBehindThePass...)
				if !newer.GetPassEnd().IsExact || readCount.Load() != 2 {
					t.Errorf("expected an exact pass of 2 reads, actual %d reads and the reason %q", readCount.Load(), newer.GetPassEnd().Reason)
				}
			})
		})
	}
}

func TestRereadKeepsTheKeysThatAreWrittenAroundItsFinalInstant(t *testing.T) {
	slowtest.SkipIfShort(t)
	runProxyTest(t, func(t *testing.T, f *proxyFixture) {
		transport := new(rereadTransport)
		transport.current.Store(newHookedTransport(f.frontend, passHooks{afterFirstBlock: func() {
			f.rename("d0/k0000", "a-first")
			f.restartFeedNodes(0, 1)
			transport.current.Store(newHookedTransport(f.frontend, passHooks{afterFinalInstant: func() {
				f.rename("a-first", "a-second")
				f.remove("d0/k0000")
				f.putBusyKeys()
			}}))
		}}))
		etags, isUndecided, err := readFinalState(t, f.newSourceThrough(transport, f.frontend.endpoints[:nodeCount/2]))
		maps.DeleteFunc(isUndecided, isBusyKey)
		if expected := (map[string]bool{"a-first": true, "a-second": true, "d0/k0000": false}); err != nil || !maps.Equal(isUndecided, expected) {
			t.Fatalf("expected the changed keys %v, actual %v (%v)", expected, isUndecided, err)
		}
		for key, expectsObject := range isUndecided {
			if _, isPresent := etags[key]; isPresent != expectsObject {
				t.Errorf("key %s: expected isPresent=%t", key, expectsObject)
			}
		}
	})
}
