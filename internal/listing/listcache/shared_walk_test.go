package listcache

import (
	"testing"

	"shardwalk/internal/replication/walk"
)

func TestOnlyStartsOutsideCommonPrefixesShareAQueue(t *testing.T) {
	for _, test := range []struct {
		start, delimiter string
		expectedSharing  bool
	}{{"dir/b", "/", true}, {"dir/b/", "/", false}, {"dir/b/c", "/", false}, {"dir/b", "", false}} {
		first := walkRequest{Range: walk.Range{Start: "dir/", End: "dir0", PrefixSize: len("dir/"), Delimiter: test.delimiter}}
		second := first
		second.Range.Start = test.start
		if actual := first.getQueueKey() == second.getQueueKey(); actual != test.expectedSharing {
			t.Errorf("%+v: actual sharing %t", test, actual)
		}
	}
}
