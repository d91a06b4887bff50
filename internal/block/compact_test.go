package block

import (
	"crypto/md5"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"shardwalk/internal/record"
)

type decodedEntry struct {
	name    string
	summary record.Summary
	flags   byte
}

func listRange(source *Block, start, end string) (entries []decodedEntry) {
	var iterator Iterator
	for hasEntry := iterator.Seek(source, start); hasEntry && string(iterator.Name) < end; hasEntry = iterator.Next() {
		entries = append(entries, decodedEntry{string(iterator.Name), iterator.GetSummary(), iterator.header[offsetFlags] &^ flagRestart})
	}
	return entries
}

func TestCompactFormRoundTrips(t *testing.T) {
	drawName := rapid.StringOfN(rapid.SampledFrom([]rune("aab/& é")), 1, 9, -1)
	var decoder Decoder
	rapid.Check(t, func(t *rapid.T) {
		var builder Builder
		for _, name := range slices.Sorted(slices.Values(rapid.SliceOfNDistinct(drawName, 0, 150, rapid.ID).Draw(t, "names"))) {
			builder.Add([]byte(name), &record.Summary{
				ETag: md5.Sum([]byte(name)), PartCount: rapid.Uint16().Draw(t, "partCount"),
				ModifiedMillis: rapid.Int64Range(0, mask48).Draw(t, "millis"), Size: rapid.Int64Range(0, mask48).Draw(t, "size"),
			})
		}
		source, start, end := builder.Finish("", EndOfBucket), "", EndOfBucket
		if first, second := drawName.Draw(t, "first"), drawName.Draw(t, "second"); first < second {
			start, end = first, second
		}
		decoded, err := decoder.Decode(start, end, source.EncodeCompact(start, end))
		if err != nil {
			t.Fatal(err)
		}
		if expected, actual := listRange(source, start, end), listRange(decoded, "", EndOfBucket); !slices.Equal(expected, actual) {
			t.Fatalf("expected %v, actual %v", expected, actual)
		}
	})
}

// buildTypicalBlock has the keys of the benchmark's dataset.
func buildTypicalBlock(count int) *Block {
	random := rand.New(rand.NewPCG(1, 2))
	var builder Builder
	var directory string
	for index := range count {
		if index%110 == 0 {
			directory = fmt.Sprintf("p007-oncology-3fa9/cohort-00002/run-03-9c1d02aa/sample-%02d-%08x/lane-1/", index/110, random.Uint32())
		}
		name := fmt.Appendf(nil, "%sreads-%03d-%08x.fastq.gz", directory, index%110, random.Uint32())
		builder.Add(name, &record.Summary{ETag: md5.Sum(name), ModifiedMillis: 1.8e12 + random.Int64N(600_000), Size: 256 + random.Int64N(3841)})
	}
	return builder.Finish("", EndOfBucket)
}

func TestCompactFormOfTypicalKeysIsUnder28BytesEach(t *testing.T) {
	const count = 9000
	if size := len(buildTypicalBlock(count).EncodeCompact("", EndOfBucket)); size >= 28*count {
		t.Fatalf("%d keys take %d bytes", count, size)
	}
}

func FuzzDecodeCompact(f *testing.F) {
	for _, count := range []int{0, 1, 40} {
		f.Add(buildTypicalBlock(count).EncodeCompact("", EndOfBucket))
	}
	f.Fuzz(func(t *testing.T, compact []byte) {
		decoded, err := new(Decoder).Decode("a", "q", compact)
		if err != nil {
			if !errors.Is(err, ErrMalformed) {
				t.Fatalf("unclassified error %v", err)
			}
			return
		}
		entries := listRange(decoded, "a", "q")
		for index, entry := range entries {
			if index > 0 && entry.name <= entries[index-1].name || entry.flags != findEscapeFlags([]byte(entry.name)) {
				t.Fatalf("entry %d of %v is out of order or has wrong flags", index, entries)
			}
		}
		if len(entries) != decoded.Count() {
			t.Fatalf("%d of %d entries are in range", len(entries), decoded.Count())
		}
	})
}

func BenchmarkCompactForm(b *testing.B) {
	const count = 9000
	source := buildTypicalBlock(count)
	compact, decoder := source.EncodeCompact("", EndOfBucket), new(Decoder)
	for name, run := range map[string]func(){
		"encode": func() { source.EncodeCompact("", EndOfBucket) },
		"decode": func() { _, _ = decoder.Decode("", EndOfBucket, compact) },
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				run()
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*count), "ns/key")
			b.ReportMetric(float64(len(compact))/count, "B/key")
		})
	}
}
