package sorted

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

func readKeys(records Iterator) (keys []string, err error) {
	err = Visit(records, func(key, _ []byte) error {
		keys = append(keys, string(key))
		return nil
	})
	return keys, err
}

func TestTableAgreesWithAMap(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for name, generateKey := range map[string]func(int) string{
		"random":    func(int) string { return strings.Repeat("k", random.IntN(3)) + fmt.Sprint(random.IntN(9000))[1:] },
		"ascending": func(index int) string { return fmt.Sprintf("%06d", index/3) },
	} {
		var table Table
		defer table.Close()
		model, padding := map[string]string{}, strings.Repeat("v", 2000)
		for index := range 20_000 {
			key := generateKey(index)
			if model[key] = fmt.Sprint(index, padding); index%10 == 0 {
				model[key] = ""
			}
			if err := table.Put([]byte(key), []byte(model[key])); err != nil {
				t.Fatal(err)
			}
		}
		var keys []string
		err := Visit(table.Iterate(), func(key, value []byte) error {
			if keys = append(keys, string(key)); string(value) != model[string(key)] {
				return fmt.Errorf("key %q has the value %.10q", key, value)
			}
			return nil
		})
		if err != nil || !slices.Equal(keys, slices.Sorted(maps.Keys(model))) || table.file.Size() == 0 {
			t.Fatalf("%s: expected %d keys, actual %d, with %d spooled bytes and the error %v", name, len(model), len(keys), table.file.Size(), err)
		}
	}
}

func TestDamageOfAnyLayerEndsTheOverlay(t *testing.T) {
	var records, other Buffer
	records.Put([]byte("a"), []byte("1"))
	other.Put([]byte("b"), nil)
	var run bytes.Buffer
	if err := WriteRun(&run, records.Iterate()); err != nil {
		t.Fatal(err)
	}
	for index := range run.Len() {
		flipped := bytes.Clone(run.Bytes())
		flipped[index] ^= 0x40
		for _, damaged := range [][]byte{flipped, run.Bytes()[:max(index, 1)]} {
			if keys, err := readKeys(Overlay(ReadRun(bytes.NewReader(damaged)), other.Iterate())); len(keys) > 0 || !errors.Is(err, ErrDamaged) {
				t.Fatalf("run %x: actual keys %q and error %v", damaged, keys, err)
			}
		}
	}
}
