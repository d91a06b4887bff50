package listing_test

import (
	"errors"
	"fmt"
	"maps"
	"net/http"
	"strings"
	"testing"

	"shardwalk/internal/s3/s3client"
	"shardwalk/internal/testkit/knownbug"
)

const busyPrefix = "busy/"

// putBusyKeys writes so many keys that a pass does not repeat its last read.
func (f *proxyFixture) putBusyKeys() {
	for index := range 17 {
		f.put(fmt.Sprint(busyPrefix, index))
	}
}

func isBusyKey(key string, _ bool) bool { return strings.HasPrefix(key, busyPrefix) }

func TestFewWritesAtTheEndOfAPassLeaveNoKeyUndecided(t *testing.T) {
	runProxyTest(t, func(t *testing.T, f *proxyFixture) {
		source := f.newHookedSource(passHooks{afterFinalInstant: func() {
			f.rename("d6/k0006", "a-first")
			f.rename("a-first", "a-second")
		}})
		f.requirePassEnd(source, true)
		if count := source.GetPassEnd().UndecidedCount; count != 0 {
			t.Errorf("expected no undecided key, actual %d", count)
		}
	})
}

// The key may have had a selected object before the one that the filter rejects.
func TestKeyWithARejectedObjectAtTheEndOfAPassIsUndecided(t *testing.T) {
	runProxyTest(t, func(t *testing.T, f *proxyFixture) {
		source := f.newHookedSource(passHooks{afterFirstBlock: func() { f.remove("d0/k0000") }, afterFinalInstant: func() {
			f.put("d0/k0000")
			f.putBusyKeys()
		}})
		source.Filter.MinSize = 1 << 30
		etags, isUndecided, err := readFinalState(t, source)
		if err != nil || len(etags) != 0 || !isUndecided["d0/k0000"] {
			t.Errorf("expected no row and an undecided key, actual %v and %v (%v)", etags, isUndecided, err)
		}
	})
}

func TestKnownBugRenameAtTheEndOfABusyPassKeepsEveryName(t *testing.T) {
	var violation error
	t.Cleanup(func() { knownbug.ReportOutcome(t, "K2", violation) })
	runProxyTest(t, func(t *testing.T, f *proxyFixture) {
		etags, _, err := readFinalState(t, f.newHookedSource(passHooks{afterFinalInstant: func() {
			f.rename("d6/k0006", "a-first")
			f.rename("a-first", "a-second")
			f.putBusyKeys()
		}}))
		requireNoError(t, err)
		maps.DeleteFunc(etags, func(key, _ string) bool { return key != "d6/k0006" && key != "a-first" && key != "a-second" })
		if len(etags) == 3 {
			violation = fmt.Errorf("one object has the rows %v, of which no instant had more than two", etags)
		}
	})
}

func TestKnownBugFilterHidesAnObjectAtTheEndOfABusyPass(t *testing.T) {
	var violation error
	t.Cleanup(func() { knownbug.ReportOutcome(t, "K1", violation) })
	runProxyTest(t, func(t *testing.T, f *proxyFixture) {
		const selectedSize = 4096
		source := f.newHookedSource(passHooks{afterFinalInstant: func() {
			response, err := f.cluster.nodes[0].client.Do(t.Context(), s3client.Request{Method: http.MethodPut, Bucket: testBucket, Key: "a", Body: make([]byte, selectedSize)})
			requireNoError(t, err)
			requireNoError(t, response.Body.Close())
			f.put("a")
			f.putBusyKeys()
		}})
		source.Filter.MinSize = selectedSize
		etags, isUndecided, err := readFinalState(t, source)
		requireNoError(t, err)
		if _, isPresent := etags["a"]; isUndecided["a"] && !isPresent {
			violation = errors.New("an undecided key lacks the selected object that it had within the last two calls")
		}
	})
}
