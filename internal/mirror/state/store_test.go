package state

import (
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"testing"
	"time"

	"shardwalk/internal/inventory"
)

func openRoot(t *testing.T) *os.Root {
	root, err := os.OpenRoot(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = root.Close() })
	return root
}

func openStore(t *testing.T, root *os.Root, options Options) *Store {
	options.OnDamage = func(err error) { t.Error(err) }
	store, err := Open(root, options)
	if err != nil {
		t.Fatal(err)
	}
	return store
}

func TestRecordsAgreeWithAMapThroughMergesAndKills(t *testing.T) {
	const nameCount = 300
	root, random, model := openRoot(t), rand.New(rand.NewPCG(1, 2)), map[string]Record{}
	for round := range 6 {
		store := openStore(t, root, Options{})
		cursor := store.NewCursor()
		for index := range nameCount {
			name := fmt.Sprintf("%03d", index)
			if random.IntN(10) == 0 { // The destination lacks it.
				delete(model, name)
				continue
			}
			expected, isExpected := model[name]
			if actual, isFound := cursor.Find([]byte(name)); actual != expected || isFound != isExpected {
				t.Fatalf("round=%d name=%s: expected %v %t, actual %v %t", round, name, expected, isExpected, actual, isFound)
			}
			if random.IntN(3) == 0 {
				model[name] = NewRecord(&inventory.Entry{Size: random.Int64()}, &inventory.Entry{ModifiedMillis: random.Int64()}, time.Duration(random.Int32()))
				store.Put([]byte(name), model[name])
			}
			if index%15 == 0 { // Runs are merged while the cursor reads them.
				store.flush()
			}
		}
		cursor.Finish()
		if store.flush(); round%3 == 2 && store.Save() != nil || store.err != nil {
			t.Fatal(store.err)
		}
		store.Release()
		if paths, _ := fs.Glob(root.FS(), "*.run"); len(paths) > 2*mergedRunCount {
			t.Fatalf("round=%d: %d runs remain", round, len(paths))
		}
	}
}

func TestNoRecordIsWrittenBeforeItsFileIsDurable(t *testing.T) {
	root, syncErr := openRoot(t), errors.New("the sync has failed")
	store := openStore(t, root, Options{BeforeFlush: func() error { return syncErr }})
	defer store.Release()
	store.Put([]byte("a"), Record{})
	err := store.Save()
	if paths, _ := fs.Glob(root.FS(), "*.run"); !errors.Is(err, syncErr) || len(paths) > 0 {
		t.Fatalf("actual error %v and runs %q", err, paths)
	}
}
