package bench

import (
	"fmt"
	"strings"
	"testing"

	"shardwalk/internal/s3/s3client/s3test"
)

func TestShapedDatasetIsLoadedListedAndDeleted(t *testing.T) {
	for _, shape := range []DatasetShape{{IsFlat: true}, {HasLongKeys: true}, {IsTiny: true, IsFlat: true, HasLongKeys: true}} {
		t.Run(fmt.Sprintf("%+v", shape), func(t *testing.T) {
			store := s3test.NewStore(testBucket)
			clients, _ := store.StartEndpoints(t, 1)
			target := NewTarget(clients, testBucket)
			loaded, err := NewShapedDataset(5, 600, shape)
			if err != nil {
				t.Fatal(err)
			}
			if key := loaded.getKey(300); strings.Contains(key, "/") == shape.IsFlat || (len(key) == paddedKeyBytes) != shape.HasLongKeys {
				t.Fatalf("key %q does not have the shape", key)
			}
			if _, err := Load(t.Context(), target, loaded, LoadOptions{Concurrency: 4}); err != nil {
				t.Fatal(err)
			}
			discovered, err := DiscoverDataset(t.Context(), target)
			if err != nil || discovered.Shape != shape {
				t.Fatalf("discovered %+v, error %v", discovered, err)
			}
			requireValid(t, (&fixture{target: target, dataset: discovered}).runWave(t, getTestWaveOptions()))
			for clientIndex, expectedCount := range []int{deleteBatchSize, 0} {
				_, err := Delete(t.Context(), target, loaded, LoadOptions{Concurrency: 2, Share: ClientShare{Index: clientIndex, Count: 2}})
				if count := store.CountObjects(); err != nil || count != expectedCount {
					t.Fatalf("clientIndex=%d: %d objects remain, expected %d; error %v", clientIndex, count, expectedCount, err)
				}
			}
		})
	}
}
