package inventory

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"testing"

	"github.com/parquet-go/parquet-go"
)

func TestRowGroupsAreCommittedInKeyOrder(t *testing.T) {
	defer func(original int) { rowGroupTextBytes = original }(rowGroupTextBytes)
	rowGroupTextBytes = 1
	fixture := newFixture(t)
	fixture.store.SetHooks(limitSplitPoints(40, nil))
	content := fixture.requireExactManifest(t, Parquet)
	file, err := parquet.OpenFile(bytes.NewReader(content), int64(len(content)))
	if err != nil {
		t.Fatal(err)
	}
	if count := len(file.RowGroups()); count <= 2*maxConcurrentRowGroups {
		t.Fatalf("%d row groups are too few to reuse every encoder", count)
	}
}

// Readers skip a page whose bounds in the column index exclude the value that a query asks for.
func TestColumnIndexBoundsContainTheValues(t *testing.T) {
	content := newFixture(t).requireExactManifest(t, Parquet)
	file, err := parquet.OpenFile(bytes.NewReader(content), int64(len(content)))
	if err != nil {
		t.Fatal(err)
	}
	rows := make([]parquet.Row, 1)
	group := file.RowGroups()[0]
	if _, err := group.Rows().ReadRows(rows); err != nil {
		t.Fatal(err)
	}
	for column, chunk := range group.ColumnChunks() {
		index, err := chunk.ColumnIndex()
		if err != nil {
			t.Fatal(err)
		}
		if value := rows[0][column]; chunk.Type().Compare(index.MinValue(0), value) > 0 || chunk.Type().Compare(index.MaxValue(0), value) < 0 {
			t.Errorf("column %d: the value %q is outside its page's bounds %q and %q", column, value, index.MinValue(0), index.MaxValue(0))
		}
	}
}

// BenchmarkEncode measures 10,000 entries like those of the listing wave.
func BenchmarkEncode(b *testing.B) {
	const entryCount = 10_000
	batch := copyEntries(func(yield func(*Entry) bool) {
		for index := range entryCount {
			key := fmt.Appendf(nil, "p007-oncology-3fa9/cohort-00002/run-03-9c1d02aa/sample-%02d-7e3a9b10/lane-1/reads-%03d-%08x.fastq.gz", index/100, index%100, rand.Uint32())
			yield(&Entry{key, fmt.Appendf(nil, "%016x%016x", rand.Uint64(), rand.Uint64()), rand.Int64N(4096), 1.8e12 + 1000*rand.Int64N(600)})
		}
	})
	for format, syntax := range lineSyntaxes {
		b.Run(string(format), func(b *testing.B) {
			for b.Loop() {
				lineBufferPool.Put(syntax.formatEntries(batch.visitEntries))
			}
		})
	}
	b.Run("parquet", func(b *testing.B) {
		file := newParquetWriter(io.Discard)
		encoder := &rowGroupEncoder{writer: file.BeginRowGroup()}
		for b.Loop() {
			if err := encoder.encodeBatches([]byte("bench"), []*entryBatch{copyEntries(batch.visitEntries)}); err != nil {
				b.Fatal(err)
			}
			if err := encoder.commitRowGroup(); err != nil {
				b.Fatal(err)
			}
		}
		b.ReportMetric(float64(file.Size())/float64(b.N*entryCount), "bytes/key")
	})
}
